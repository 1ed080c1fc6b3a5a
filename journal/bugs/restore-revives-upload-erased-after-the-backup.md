# A restore brought back a file that was erased after the backup

- **Found by** the recovery tester.
- **How it showed.** A file was uploaded before the backup, and cited and redacted after it, or erased with `weft erase --uploads-of`. The restore copied it back, and its uploader could download it.
- **Cause.** A restore recognized an erased file only by an erased citation that the backup has in full. An erased event names no file.
- **Fix.** The deletion of an upload is a value of its `CITED_UPLOADS` row, which the server log holds. A restore omits such a file, and the row's return deletes it, unless an event cites it.
- **Test.** `DeadDiskTest.restoreRevivesNoErasedUploadThatTheBackupDoesNotCite`, over the old data and onto an empty disk.
- **Cost.** One more write of a row that exists already.
- **Limit.** Files that an earlier release has erased have no such value.
