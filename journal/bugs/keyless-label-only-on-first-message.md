# "Cannot be read by" appeared only on the first message

- **Found by** the client tester.
- **How it showed.** A member's device had no key to claim. Of three messages only the first named the member.
- **Cause.** The library omits a device from its claims for minutes after a failure, and the page took that for an existing session.
- **Fix.** The library is not told of failed claims, so each message claims again.
- **Test.** `encryption-labels.test.js`: "each message names the member…".
- **Cost.** One claim for each message while such a device is in the room, up to 2 s in a split.
