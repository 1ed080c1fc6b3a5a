# A mention was not pushed if a heal canceled the kick of its target

- **Found by** the tester of caveats.
- **How it showed.** The mention became readable and was counted, but the gateway never got it.
- **Cause.** `PushScanner` passed over users who were not joined at the scan, and its cursor never returned.
- **Fix.** `SkippedEvents` stores from where a user was passed over. When the user is joined again, that part is scanned, from the effective join on.
- **Test.** `PushTest.mentionIsPushedWhenAMergeCancelsTheKickOfItsTarget`.
- **Cost.** One row for each room that a user with a pusher has left.
