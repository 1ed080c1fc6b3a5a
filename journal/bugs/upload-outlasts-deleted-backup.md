# Keys stayed in a deleted key backup

- **Found by** the tester of clients, by reading.
- **How it showed.** A `PUT /room_keys/keys` that was concurrent with the deletion of its version left rows on the disk and in the server log, which no request could delete.
- **Cause.** Both requests run in slices, and the upload checked the version only at its start.
- **Fix.** Each key is stored only if its version exists and is not being deleted. The upload otherwise gets 404. Rows that were left before stay.
- **Test.** `BackupVersionTest.uploadThatIsConcurrentWithTheDeletionLeavesNoKeys`.
- **Cost.** One read for each uploaded key.
