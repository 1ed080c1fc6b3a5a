# After a wipe, a paused import refuses every password

- **Found by** a tester of data loss, on a small file system.
- **How it showed.** After a wipe with 120 MiB free, the import of one user's room paused. Each login got 503 "fetching passwords" until there was space, although the only replica had returned the accounts.
- **Cause.** A returned password waited for `mayLackRows`, which holds until the rooms are imported too.
- **Fix.** On a full disk, a password waits only until each awaited replica has returned its rows (`mayLackAccountRows`). With space the rule is unchanged.
- **Test.** `SoleRoomCopyTest.passwordsWaitOnlyForTheRowsOfEachReplicaOnAFullDisk`, `IncompleteLogTest.returnedPasswordWorksBeforeTheLogIsComplete`, and the tester's script.
- **Cost.** None. Once there is space, passwords wait again until the import has ended.

## The other reads of rows

- **How it showed.** During the pause, the lists of devices and pushers, unknown account data and a whole key backup got 503 (DATA-64).
- **Fix.** Those reads use `mayLackAccountRows` too. Deletions, moves and automatic events still wait for `mayLackRows` ([why](../recovery-states.md)).
- **Test.** `IncompleteLogTest.rowsOfAnAccountAreServedBeforeTheRoomsHaveReturned`, with a mock of the server log.
