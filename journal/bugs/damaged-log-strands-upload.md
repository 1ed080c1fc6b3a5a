# An intact upload got 504 after a damaged log

- **Found by** independent testing of the file fixes.
- **How it showed.** The message came back from a peer and the file was in `media/uploads`, but nobody could download it. A restore left it in the previous data.
- **Cause.** Only the ledger named the uploader, so the citation could not be verified once the entry was lost.
- **Fix.** An upload's file ends with its uploader's ID. A start rebuilds missing entries from that, and a restore copies such files, also if the replaced database is unreadable.
- **Not done.** A file from before data format 6 names no uploader. If its entry is lost, it still needs a peer that has it. To trust its first local citation would give the file to anyone who knows its ID.
- **Test.** `MediaTest.uploadOutlastsTheLossOfItsLedgerEntry`.
- **Cost.** The ID and 4 bytes in each upload, as part of data format 6.
