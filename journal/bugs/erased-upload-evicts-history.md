# The redaction of a file evicts history and deletes the mirror

- **Found by** a tester of the disk fixes, on real servers.
- **Symptom.** With 1 MiB used of a budget of 16 MiB, the redaction of a file of 12 MiB evicted 1,792 events and suspended the mirror.
- **Cause.** The budget excludes only live copies of uploads. A deleted copy stays in the files until a purge.
- **Fix.** `DiskBudget` stores how many bytes of copies were deleted. If they and their mirror exceed a sixteenth of the used space, it purges before it evicts.
- **Test.** `ErasedUploadBudgetTest`.
- **Cost.** One more purge, and a row in `PURGE_SCHEDULE`. The row is written at the next check, so a stop before that forgets the deletion.
