# A rebuild deleted the messages of a user whose join was destroyed

- **Found by** the operator tester, on real servers.
- **How it showed.** Her 300 intact messages were in neither the room nor `/salvaged`.
- **Cause.** An event whose copy was not authorized was deleted, as were all events of other servers.
- **Fix.** Such events stay stored as *abandoned*, and the report names the path that exports them. Her accepted message proves that no destroyed event before it had ended the join, so the server now writes the join again, with her profile and registration ID, and sends the messages. A later leave is sent too. They stay abandoned if her invite is destroyed as well, the room has become private, or it has a leave of hers, which may be later.
- **Test.** `FinalGapTest.messagesOfAUserWithADestroyedJoinAndOfOtherServersStayReadable`, `messageOfAUserWithADestroyedJoinIsSentAgain`, `userWithADestroyedJoinWhoLeftLaterHasLeftAgain`.
- **Cost.** One flag in salvaged events. Each start reads the abandoned events before it answers for their room. They stay until the room is deleted, or holds them.
