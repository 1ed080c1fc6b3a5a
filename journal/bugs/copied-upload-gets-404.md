# An upload that was copied back after its message had returned got 404

- **Found by** independent testing of the operator's tools.
- **How it showed.** Only the uploader could download it.
- **Cause.** A citation by the uploader was verified only when it was indexed, and the ledger then had no entry.
- **Fix.** Every verification accepts the uploader as sender. The scan at each start applies it, so the file does not expire.
- **Test.** `MediaTest.uploadOutlastsTheLossOfTheDatabase`.
- **Cost.** One lookup for each unverified citation that is examined.
