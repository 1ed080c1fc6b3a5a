# Verification ignored missing uploads

- **Found by** independent testing of the operator's tools.
- **How it showed.** The remains of an interrupted backup were restored and verified without a word, and 99 of 100 downloads failed.
- **Cause.** Only existing files were checked.
- **Fix.** `backup`, `restore` and `verify` compare the ledger with the files, and name the missing ones. A restore first takes intact copies from the replaced data, including later uploads.
- **Test.** `MediaTest.missingUploadsAreReportedAndARestoreKeepsThoseOfTheReplacedData`.
- **Cost.** The exit status stays 0, because deleting a damaged upload is a documented remedy and must not stop later backups.
