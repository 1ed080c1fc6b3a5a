# The first request for a large key backup blocked the event loop

- **Found by** the budget of rows for each task, which `BudgetedEventLoop` now applies to all tests of the client API.
- **How it showed.** After a restart, `GET /room_keys/version` for 100,000 keys ran for 2 s in one task, on a busy machine. During a recovery each returned key caused that again.
- **Cause.** The count and the `etag` were computed from all keys at once.
- **Fix.** The scan runs in slices. A write changes the partial result only if the scan has passed its key.
- **Test.** `TaskBudgetTest.firstSummaryOfALargeBackupIsReadInSlices`.
- **Cost.** None.
