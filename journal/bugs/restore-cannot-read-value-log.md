# A restore could not read the rooms of data with a value log

Found by independent testing of the operator's tools. A restore over intact data called it unreadable, and a reactivated user then left all rooms.

- **Cause.** `Database.openForSalvage` opened no value log, but the restore loaded rooms from it. The tests' rooms were too small to have one.
- **Fix.** It opens the files that exist, so only the read of a lost value fails. A room that fails to load is named and omitted.
- **Test.** `ValueLogRestoreTest`.
- **Cost.** None.
