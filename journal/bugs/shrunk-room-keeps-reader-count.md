# A room that shrank to 250 users kept another server's count of readers

- **Found by** the tester of clients, on real servers.
- **How it showed.** 30 users read a message and left. `/readers` still counted 30.
- **Cause.** A small room exchanges names, so nothing replaced the stored count.
- **Fix.** A small room's stored counts are not read. A first attempt published an empty count, but a small room accepts no receipt whose subject is a server.
- **Test.** `RemoteReceiptTest.countEndsWhenTheRoomIsSmallEnoughForNames`.
- **Cost.** When a room shrinks, its counts are lower until the names have arrived.
- **Open (CLIENT-61).** The tester of the fix showed that the stored count returns if the room grows again, until its server sends a new one. Deleting it would lose a count that is still right, because its server repeats no unchanged count. `roomThatGrowsAgainInASplitCountsNoReaderWhoHasLeft` is expected to fail.
