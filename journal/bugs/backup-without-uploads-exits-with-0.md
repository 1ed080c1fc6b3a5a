# A backup that lacked uploads exited with 0

- **Found by** the audit of weakened promises (W20).
- **How it showed.** `weft backup` omitted a damaged or missing upload and only printed a warning, so a scheduled job counted it as complete.
- **Cause.** The warning was part of the message for success.
- **Fix.** `weft backup` still saves everything else, and exits with 3. So does `weft verify`. `weft restore` keeps 0, because the server must be started after it in any case.
- **Test.** `MediaTest.backupOmitsAndNamesADamagedUpload` and `missingUploadsAreReportedAndARestoreKeepsThoseOfTheReplacedData`.
- **Cost.** A script that stops at any other status than 0 now stops there.
