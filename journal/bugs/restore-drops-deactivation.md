# A restore dropped deactivations without a warning

- **Found by** independent testing of the operator's tools.
- **How it showed.** After one start on an empty disk, the restore took that store for the backup's continuation.
- **Cause, fix and cost.** See [restore-undoes-revocation.md](restore-undoes-revocation.md).
- **Test.** `RestoreAccessTest.warnsIfTheReplacedDataLacksAChange`.
