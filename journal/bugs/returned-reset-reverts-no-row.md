# After a reset, a restore in a split gives the former holder another person's keys

Superseded in 0.6.0 by [account IDs](../account-ids.md).

- **Found by** a tester of the fixes, on real servers. It is open.
- **How it shows.** The operator adds another person under a lost name, makes a backup, and resets the account for its former holder after the heal. The disk dies, the backup is restored in a split, and the other person's old login writes (LOSS-18). After the heal the former holder has some of those values, and that person's key backup. Another reset does not help.
- **Cause.** The restored scope is open, so a merge keeps this disk's value and puts the owner's into the undo entry. The scope's row then returns as reverted or deleted, and neither reverts a row.
- **Tried.** When an open scope returns as reverted, `UndoLog.updateRevertedRow` ran for each of its entries. That passed the first test below, but was not kept:
  - It deletes the owner's data without any write by the other person. An outdated replica returns the reverted scope, so the rows are reverted to absent. A current replica then returns the scope's deletion, and this disk's deletions win over the owner's rows. `ProvisionalAccountTest.returnedResetDeletesNoDataOfTheFormerHolder` fails with it.
  - It misses the usual case. A reverted scope is deleted within 10 seconds once every server has answered, and that deletion equals the one of a confirmation. A fix needs a lasting record of the reset.
- **Test.** In `ProvisionalAccountTest`, `returnedResetDiscardsTheWritesToARestoredDisk` and `returnedResetWithoutItsScopeDiscardsTheWritesToARestoredDisk` are expected to fail.
