# A message stayed uncounted after a heal canceled its redaction

Found by comparing the documents, which called unread counts exact and also stated this exception. `/messages` serves the text again, but the count omits it, and a running client still shows it as removed.

**Cause, by reading.** `MessageIndex` discards a block when a redaction takes effect or the seals change, and not when a redaction lapses. `UnreadCount` also assumes that a read range never becomes unread.

**Tried.** Mixing the current frontier into `MessageIndex.getSealHash` passed the test and `UnreadCountTest`. It was not kept: by reading, every state event then rebuilds the blocks and recounts for every user,
and running clients still show the message as removed.

**Fix.** `RedactedMessages` stores each message that a block omits because of another user's redaction. New state events start a sliced review of the redactions that are not their ancestors, so a room without forks reviews nothing.
A message that is shown again enters the list of retractions, which discards its block and sends every device a new count.

**Rejected.** A limited timeline would make running clients load the text again, but a client without a partial view is promised none, and the checker's rule `sync_gap` enforces that. Matrix has no event that undoes a redaction, so such a client shows the message as removed until it reloads the room. [A later fix](canceled-redaction-stays-in-client.md) sends a limited timeline that omits nothing.

**Test.** `CanceledRedactionTest.messageIsUnreadAgainAfterItsRedactionIsCanceled`.
