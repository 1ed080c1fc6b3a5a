# A restore over data without `CURRENT` dropped the later uploads

- **Found by** independent testing of the operator's tools.
- **How it showed.** The message returned, and its file could not be downloaded.
- **Cause.** Two early returns, for a missing database and for a missing owner row, skipped the search for uploads.
- **Fix.** Both search. Only files whose uploader belongs to this server are taken.
- **Test.** `MediaTest.uploadOutlastsTheLossOfTheDatabase`.
- **Cost.** None.
