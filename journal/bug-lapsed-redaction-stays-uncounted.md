# A message stays uncounted after a heal cancels its redaction (open)

Found by comparing the documents, which called unread counts exact and also stated this exception. `/messages` serves the text again, but the count omits it, and a running client still shows it as removed.

**Cause, by reading.** `MessageIndex` discards a block when a redaction takes effect or the seals change, and not when a redaction lapses. `UnreadCount` also assumes that a read range never becomes unread.

**Tried.** Mixing the current frontier into `MessageIndex.getSealHash` passed the test and `UnreadCountTest`. It was not kept: by reading, every state event then rebuilds the blocks and recounts for every user,
and running clients still show the message as removed.

A fix needs the view to report lapsed redactions. Only suppressed redactions are recorded and reviewed, so that takes a record of the applied ones and a sliced review of them. `/sync` could then send a limited timeline, as for a lifted seal.

**Test.** `CanceledRedactionTest.messageIsUnreadAgainAfterItsRedactionIsCanceled`, expected to fail.
