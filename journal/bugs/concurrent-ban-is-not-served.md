# A removed server gets only one of two concurrent bans

Found by reading the code. After bans on both sides of a split, the removed server could read only the past of the ban that won in resolution. It lacked messages that preceded the other, whose writer also stopped offering it.

`RoomServers.streamRemovalPositions` now lists each of the last 16 ends of a server's joins that no other follows. The server was joined before each, so it reads nothing that follows a removal.

Test: `DepartedServerTest.removedServerGetsThePastOfEachConcurrentBanAndNothingLater`. Cost: one pass over a room's state events at its first removal after a start. Bundles still carry one removal.
