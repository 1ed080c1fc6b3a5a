# A repeated deletion of a key backup got 404

- **Found by** a test of failure handling.
- **How it showed.** A client that had lost the first response was told that its deletion had failed.
- **Cause.** Nothing recorded a deleted version.
- **Fix.** A replicated row lists a user's last 64 deleted versions.
- **Test.** `BackupVersionTest.repeatedDeletionSucceeds`.
- **Cost.** One row for each user who has deleted a backup.
