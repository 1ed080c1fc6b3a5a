# While a full disk pauses the import, a shared room answers with a short history

- **Found by** a tester of data loss, on a small file system.
- **How it showed.** A room's other member was down, so 1,201 messages were only in the log's tail. After a restore or a wipe with 120 MiB free, the import paused. `/messages` answered 200 with 968 of 1,202 messages. A redacted text was served, and a banned user could read.
- **Cause.** A room with another server was exempt from the wait for the server log. It waited only for a tail whose import was retried.
- **Fix.** The recovery serves no room to which a chunk on this disk adds while a full disk pauses the import. The wait continues once there is space, until the import has ended. It also holds back the server's own writes into the room, and its events for application services.
- **Test.** `SoleRoomCopyTest.sharedRoomWaitsUntilThePausedImportOfItsTailHasEnded`, and the tester's script after a restore and after a wipe.
- **Cost.** Such a room gets 503 until there is space. So does one whose tail awaits a member, if the import of another room is paused. A pause reads the waiting chunks of a restore once.

## Still open: a tail that is only on the replica

- **How it shows.** A full disk fetches no records. If it fills before a room's chunks arrive, the room is served without them, as if the replica were unreachable. Nothing is lost: they return once there is space.
- **Cause.** A replica lists opaque record IDs, so the server cannot tell which rooms have chunks there.
- **Why it is not fixed.** The only rule without a new format is that every room waits. That would end all reads on a full disk after a loss, which the reserve exists to allow. It was not tried.
- **Test.** `SoleRoomCopyTest.roomWaitsForATailThatAFullDiskCannotFetch` is expected to fail.
