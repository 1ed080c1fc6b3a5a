# During a paused import, `/sync` shows a redacted text to a banned user

- **Found by** a tester of the disk fixes, on a small file system.
- **Symptom.** After a restore on a full disk, an incremental `/sync` had the room as the backup has it, while `/event` got 503.
- **Cause.** An incremental sync waits for no gate, and the kept redaction and ban waited for space.
- **Fix.** It leaves a room pending while the room's kept events await their import, or while a full disk keeps the server log from serving the room.
- **Test.** `CatchUpTest.incrementalSyncOmitsARoomUntilItsKeptEventsAreImported`.
- **Cost.** Such a room gets no update in `/sync` until its import ends.
