# A room that shrank to 250 users kept another server's count of readers

- **Found by** the tester of clients, on real servers.
- **How it showed.** 30 users read a message and left. `/readers` still counted 30.
- **Cause.** A small room exchanges names, so nothing replaced the stored count.
- **Fix.** A small room's stored counts are not read. A first attempt published an empty count, but a small room accepts no receipt whose subject is a server.
- **Test.** `RemoteReceiptTest.countEndsWhenTheRoomIsSmallEnoughForNames`.
- **Cost.** When a room shrinks, its counts are lower until the names have arrived.
