# After a wipe, a paused import refuses every password

- **Found by** a tester of data loss, on a small file system.
- **How it showed.** After a wipe with 120 MiB free, the import of one user's room paused. Each login got 503 "fetching passwords" until there was space, although the only replica had returned the accounts.
- **Cause.** A returned password waited for `mayLackRows`, which holds until the rooms are imported too.
- **Fix.** On a full disk, a password waits only until each awaited replica has returned its rows (`mayLackPasswords`). With space the rule is unchanged.
- **Test.** `SoleRoomCopyTest.passwordsWaitOnlyForTheRowsOfEachReplicaOnAFullDisk`, `IncompleteLogTest.returnedPasswordWorksBeforeTheLogIsComplete`, and the tester's script.
- **Cost.** None. Once there is space, passwords wait again until the import has ended.

## Still open: the other reads of rows

- **How it shows.** During the pause the log stays incomplete, so the lists of devices and pushers, unknown account data and a whole key backup get 503 until there is space.
- **Why it is not fixed.** About 30 callers of `mayLackRows` rely on it for rows, for rooms or for both, and some delete or move data when it ends. Separating them was too wide a change, and was not tried.
- **Test.** `SoleRoomCopyTest.rowsAreCompleteWhileAFullDiskPausesTheImport` is expected to fail.
