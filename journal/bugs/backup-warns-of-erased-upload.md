# A backup warned of an upload that had been erased (OPS-5)

- **Found by** the operator tester.
- **How it showed.** A file that was uploaded and erased during a backup was reported as missing.
- **Cause.** It existed during neither copy of the uploads, and the checkpoint between them listed it.
- **Fix.** If files are missing, the command takes a second checkpoint, and names only those that the server still lists.
- **Test.** `BackupDuringErasureTest`.
- **Cost.** A second checkpoint in that case.
