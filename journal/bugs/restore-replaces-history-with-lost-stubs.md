# A restore replaced readable history with stubs that no archive could resolve

- **Found by** the tester of eviction.
- **How it showed.** After a restore over intact data, old messages answered 503 for good. Either the history had returned from a sole archive that was then lost, or a redaction had given a chunk a new key and both archives were then repaired.
- **Cause.** A restore kept only the events whose IDs the backup lacked, so a stub beat a whole row and a newer key. A repair copies only the current chunks.
- **Fix.** `StubSalvage` gives each stub of the backup the content or the key of the replaced data. A content that the replaced data had erased stays erased, and the next start calls the erasure listeners for it.
- **Test.** `LostChunkTest.restoreKeepsHistoryThatHasReturnedFromASoleArchive`, `restoreKeepsAChunkThatWasEvictedAgainBeforeBothArchivesWereRepaired`.
- **Cost.** A restore reads the stubs of both stores, and needs space for the returned contents. A new table, `UNNOTIFIED_ERASURES`. A chunk keeps the backup's key if the replaced rows are damaged, or are stubs in another order.
