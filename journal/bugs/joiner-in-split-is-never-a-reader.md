# A user who joined in a split never read the other side's messages

- **Found by** the clients tester.
- **How it showed.** Their own server named them as a reader, and the sender's never did. The fix of "Read by" for messages from before a join had caused it.
- **Cause.** It compared positions in the local log, where the sender's message precedes the concurrent join.
- **Fix.** Only an ancestor of the join is exempt.
- **Test.** `RemoteReceiptTest.userWhoJoinsInASplitReadsTheMessagesOfTheOtherSide`.
- **Cost.** One cached search of ancestors for each reader of a message that precedes their join in the log.
