# Members stopped listing a room to a server whose join was dropped

- **Found by** the audit tester, on real servers.
- **How it showed.** A merge dropped a join, and that server then published an erasure proof. After a wipe the room never returned. After a rebuild the join and a message were sent again.
- **Cause.** `RoomServers.findLastPositionOfDroppedServer` examined only the head of the chain, whose past had the ban.
- **Fix.** It skips up to 1,024 such merge events, and members list the last event before them. The past of the head itself is not granted: a removed server could cite any event ID that it has learned.
- **Test.** `SalvageTest.serverWithADroppedJoinRecoversTheRoomAfterItsErasureEvent`.
- **Cost.** None measured.
