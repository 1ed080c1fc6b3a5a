# A backup called a file missing that was erased meanwhile

Found by the operator tester. The warning advised copying the file from another backup.

- **Cause.** The checkpoint listed the upload, and the erasure deleted the file before the copy.
- **Fix.** The warning omits files that existed at the backup's start. The backup still lists the upload, so its restore names the file (`backupListsNoFileThatIsErasedAfterItsCheckpoint`, expected to fail).
- **Test.** `AdminProxyTest.backupDoesNotReportAFileThatIsErasedAfterItsCheckpoint`.
- **Cost.** None.
