# A stop during a purge crashed the process

- **Found by** CI: the JVM of `ErasedUploadBudgetTest` ended with SIGSEGV in `RocksDB.get`, in one of three runs.
- **Cause.** A stopped event loop rejects the end of a purge, which then fails on the purge's own thread. Since df5cc0e2, `DiskBudget` reads the count of deleted bytes when a purge ends, and so read the closed database there.
- **Fix.** That step runs on the event loop, so a stop omits it. The count stays, and the next start purges again.
- **Elsewhere.** The reviewer of that fix found the same, older mistake in `ErasureEndpoints`: SIGTERM during `weft erase` crashed three of five real servers, and none of five with the same fix.
- **Test.** None forces this order. `ErasedUploadBudgetTest` meets it only when its server stops within a purge.
