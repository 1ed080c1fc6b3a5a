# A rebuild destroyed a message whose redaction a merge had canceled

- **Found by** the restore tester, in the fix of [a republished text](rebuild-republishes-redacted-message.md). No release has it.
- **How it showed.** Behind a final gap, a message was in neither the room nor the salvaged events, although a ban had canceled its redaction.
- **Cause.** `EventReissuer` erased every message that a waiting redaction named.
- **Fix.** Such a message is kept for the operator, as a sealed one is. Users still do not see it, which the known issues list.
- **Test.** `FinalGapTest.redactionsAndBansOfAnotherServerHoldUntilAModeratorActs`, which had asserted the destruction.
- **Cost.** The text of a valid redaction stays on that disk until the room is deleted.
