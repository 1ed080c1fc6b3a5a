# After a wipe, a lazily loading client missed bans and leaves

Found by independent testing of the clients. It is the bug of [lazy-members-stale-after-restore.md](lazy-members-stale-after-restore.md), which has the cause, the fix, the test and the cost.
