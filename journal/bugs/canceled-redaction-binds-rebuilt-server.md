# A canceled redaction hid messages on a rebuilt server

- **Found by** the restore tester, as a regression of the fix for [republished texts](rebuild-republishes-redacted-message.md).
- **How it showed.** One side of a split redacted two messages, and the other banned that moderator. After a rebuild with a final gap, the later message was not sent again, and the earlier one stayed hidden.
- **Cause.** Every waiting redaction counted, although the merge that cancels it can never run behind a gap.
- **Fix.** When the gap becomes final, `CanceledEvents` applies the merge's rule once: a concurrent ban, kick or demotion of the sender cancels a redaction, ban, seal or other state event. A sender who never had the level in the surviving events still counts, because the promotion may be destroyed.
- **Test.** `AbandonedEventTest.messageWithACanceledRedactionIsSentAgain`, `canceledRedactionHidesNoEarlierMessage`, `demotionCancelsRedactionsAndBansButNoRedactionOfAnOwnMessage`.
- **Cost.** The waiting state events and redactions stay in the heap. If the destroyed page had restored a removed moderator, that moderator's later redactions count as canceled.
