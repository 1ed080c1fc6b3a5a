# After a wipe, a lazily loading client missed bans and leaves

Found by the clients tester. It is the bug of [bug-lazy-members-stale-after-restore.md](bug-lazy-members-stale-after-restore.md), which has the cause, the fix, the test and the cost.
