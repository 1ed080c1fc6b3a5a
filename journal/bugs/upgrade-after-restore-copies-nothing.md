# An upgrade on a server that was restored in a split copied nothing

- **Found by** the tester of the operator's tools.
- **How it showed.** The upgrade got 200 and closed the old room. Until the heal, members could write in neither room, and the replacement of an encrypted room took plain text.
- **Cause.** The migration waited for the comparison of the old room, but the request did not.
- **Fix.** Both use `MigrationScheduler.awaitsRecovery`, and the request gets 503 before it writes anything.
- **Test.** `OutdatedDiskTest.upgradeAfterARestoreInASplitIsRefusedUntilItCanCopyTheState`.
- **Cost.** After a data loss, a shared room cannot be upgraded until a member answers, 7 days pass, or the operator accepts the loss.
