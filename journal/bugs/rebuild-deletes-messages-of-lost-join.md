# A rebuild deleted the messages of a user whose join was destroyed

- **Found by** the operator tester, on real servers.
- **How it showed.** Her 300 intact messages were in neither the room nor `/salvaged`.
- **Cause.** An event whose copy was not authorized was deleted, as were all events of other servers.
- **Fix.** Such events stay stored as *abandoned*, and the report names the path that exports them. A join in the user's name was rejected: the server cannot tell whether a lost event had ended it, and a join without the account's registration ID would lock that account.
- **Test.** `FinalGapTest.messagesOfAUserWithADestroyedJoinAndOfOtherServersStayReadable`.
- **Cost.** One flag in salvaged events. Each start reads the abandoned events before it answers for their room. They stay until the room is deleted, or holds them.
