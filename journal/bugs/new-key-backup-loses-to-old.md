# After a wipe with a slow clock, a new key backup did not become current

- **Found by** the client tester.
- **How it showed.** The creation was confirmed, but keys for that version got 403.
- **Cause.** The highest version is current, and the counter restarts from the clock after a wipe.
- **Fix.** A new version exceeds all of the user's stored and deleted ones.
- **Test.** `BackupVersionTest.newBackupIsCurrentAfterTheCounterIsLostAndTheClockIsBehind`.
- **Cost.** None.
