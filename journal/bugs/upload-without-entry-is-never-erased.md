# An upload without a ledger entry was never deleted

- **Found by** a reading of the code.
- **How it showed.** A crash before the commit, or an upload during a backup, left a file that neither expiry nor erasure removed.
- **Cause.** Both went by the ledger.
- **Fix.** A start gives such a file an entry without an uploader, so that it expires. The erasure of its last citation by a local user deletes it.
- **Test.** `UploadExpiryTest`, `MediaTest.erasureDeletesAnUploadWithoutALedgerEntry`.
- **Cost.** A start lists `media/uploads`.
