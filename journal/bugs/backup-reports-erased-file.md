# A backup called a file missing that was erased meanwhile

Found by independent testing of the operator's tools. The warning of the backup, and of its restore, advised copying the file from another backup.

- **Cause.** The checkpoint listed the upload, and the erasure deleted the file before the copy.
- **Fix.** The backup copies the uploads before the checkpoint, and the new ones after it. It then deletes the copies of files that were erased before the checkpoint.
- **Rejected.** Removing the entry from the checkpoint, which would also forget a file that the server moved to `media/damaged` and can fetch again.
- **Tests.** `AdminProxyTest.backupHoldsAListedFileThatIsErasedAfterItsCheckpoint`, `backupDoesNotReportAFileThatIsErasedAfterItsCheckpoint`, `backupHoldsNoFileThatIsErasedBeforeItsCheckpoint`.
- **Cost.** A second listing of the uploads. The backup holds a file that is erased after its checkpoint, as it holds the message. A file that is both uploaded and erased while the backup runs can still be named as missing.
