# An erased forward stayed charged to its sender

- **Found by** independent testing of the file fixes.
- **How it showed.** A user who had uploaded nothing, and had redacted every forward, got `WEFT_QUOTA_EXCEEDED`.
- **Cause.** A forward's ledger entry ended only with the file's last verified citation, and the original is one.
- **Fix.** The entry is marked as a forward. When its user's last verified citation is erased, the file passes to another local forwarder with quota, or returns to the cache. The step is durable and waits for a recovery, as a deletion does. The entry expires if no local user cites the file, and gives no uploader's right to download.
- **Test.** `MediaTest.erasedForwardFreesItsQuotaAndLeavesTheFileToOtherForwarders`.
- **Cost.** One trailing byte in a ledger entry, and a scan of the file's citations at such an erasure.
