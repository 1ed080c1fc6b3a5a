# The erasure of a copy repeated an old kick

- **Found by** the tester of the upgrade fixes.
- **How it showed.** A readmitted moderator was removed again, and their later changes were undone.
- **Cause.** An erasure removes the mark, and only an erased ban or seal counted as a copy.
- **Fix.** An erased event counts as the copy of each restriction whose effect it has.
- **Test.** `UpgradeRevocationTest.erasedCopyOfAKickIsNotRepeated`.
- **Cost.** A user's own erased kick or closing also counts, so what follows it overrides a concurrent one of the old room.
