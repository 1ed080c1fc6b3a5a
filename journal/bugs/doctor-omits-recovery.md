# `weft doctor` did not report a recovery that awaited a room's member

- **Found by** the tester of the operator's tools.
- **How it showed.** Denials were 503, and the command showed only an unreachable peer.
- **Cause.** It read the wait of the server log, but not that of the rooms.
- **Fix.** It prints a `recovery` warning with the counts of rooms, the awaited servers and the remedies.
- **Test.** `OutdatedDiskTest.upgradeAfterARestoreInASplitIsRefusedUntilItCanCopyTheState`.
- **Cost.** None.
