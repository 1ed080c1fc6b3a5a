# While a full disk pauses the import, a shared room answers with a short history

- **Found by** a tester of data loss, on a small file system.
- **How it showed.** A room's other member was down, so 1,201 messages were only in the log's tail. After a restore or a wipe with 120 MiB free, the import paused. `/messages` answered 200 with 968 of 1,202 messages. A redacted text was served, and a banned user could read.
- **Cause.** A room with another server was exempt from the wait for the server log. It waited only for a tail whose import was retried.
- **Fix.** The recovery serves no room to which a chunk on this disk adds while a full disk pauses the import. The wait continues once there is space, until the import has ended. It also holds back the server's own writes into the room, and its events for application services.
- **Test.** `SoleRoomCopyTest.sharedRoomWaitsUntilThePausedImportOfItsTailHasEnded`, and the tester's script after a restore and after a wipe.
- **Cost.** Such a room gets 503 until there is space. So does one whose tail awaits a member, if the import of another room is paused. A pause reads the waiting chunks of a restore once.

## A tail that is only on the replica

- **How it showed.** A full disk fetched no records. If it filled before a room's chunks arrived, the room was served without them (DATA-63).
- **Cause.** A replica lists opaque record IDs, so the server could not tell which rooms have chunks there.
- **Fix.** A full disk fetches up to 4 MiB of rows. The row in `UNCONFIRMED_ROOMS` now holds the last event of the room's chunks, and a room that lacks that event waits.
- **Test.** `SoleRoomCopyTest.roomWaitsForATailThatAFullDiskCannotFetch` and `fullDiskServesOnlyTheRoomsThatHaveTheirLastArchivedEvent`, in the simulator only.
- **Cost.** Each new chunk rewrites that row. In the simulator, 360 messages in one hour in a room without another server put 800 KB in place of 729 KB on the link to the other site (metered: 114 KB in place of 110 KB). A row without an event makes its room wait although the room may be whole: one from data format 8, or the merge of two concurrent versions.
