# A backup's tombstone discarded a room that the server had joined again

- **Found by** the restore tester, in the fix of [a returned room](replica-returns-deleted-room.md). No release has it.
- **How it showed.** After 65,536 deletions and a restore on a dead disk, a single-server room did not return.
- **Cause.** The deletion of the tombstone had left the server log, so the backup's tombstone discarded the room's chunks.
- **Fix.** That deletion stays in the log, as a credential's does.
- **Test.** `RestoredTombstoneTest.roomReturnsAfterManyLaterDeletions`.
- **Cost.** About 300 bytes for each rejoin of a deleted room.
