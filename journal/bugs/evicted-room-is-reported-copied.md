# A room that waited for its archive was reported as copied

- **Found by** the disk tester.
- **How it showed.** The other server left a room with evicted history while the archives were unreachable. `unarchived_rooms` was 0, and a wipe lost the room.
- **Cause.** Only a full log counted a room as unarchived.
- **Fix.** A room also counts while it waits for a fetch.
- **Test.** `ArchiveOutageTest.statusReportsARoomThatCannotEnterTheServerLog`.
- **Cost.** None. The room still has no copy until an archive is reachable.
