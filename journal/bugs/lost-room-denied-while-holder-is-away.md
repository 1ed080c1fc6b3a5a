# A lost room got 403 and 404 while its only holder was unreachable

- **Found by** the tester of data losses.
- **How it showed.** A server first shared a room in a split from its replicas, or the holder joined while its disk was dead. After a wipe it denied the room.
- **Cause.** The replicas' `RoomServerSet` lacked the holder, and was taken for exhaustive.
- **Fix.** A denial of a room that the server does not hold waits for every server.
- **Test.** `OutdatedRosterTest.roomThatWasFirstSharedInTheSplitIsNotDenied`.
- **Cost.** After a loss, any dead server turns the denial of an unknown room ID into 503 for up to 7 days.
