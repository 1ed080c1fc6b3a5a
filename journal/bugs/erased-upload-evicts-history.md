# The redaction of a file evicts history and deletes the mirror

- **Found by** a tester of the disk fixes, on real servers.
- **Symptom.** With 1 MiB used of a budget of 16 MiB, the redaction of a file of 12 MiB evicted 1,792 events and suspended the mirror.
- **Cause.** The budget excludes only live copies of uploads. A deleted copy stays in the files until a purge.
- **Fix.** `LogIndex` stores how many bytes of copies were deleted. If they and their mirror exceed a sixteenth of the used space, `DiskBudget` purges before it evicts.
- **Test.** `ErasedUploadBudgetTest`.
- **Cost.** One more purge, and a row in `PURGE_SCHEDULE`.
- **A gap** (DATA-54). The row was written at the next check of the budget, so a stop before that, or a server without two archives, forgot the deletion. It is now written with the deletion (`uploadThatWasErasedBeforeARestartIsPurged`).
