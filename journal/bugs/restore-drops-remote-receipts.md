# A restore dropped the receipts of other servers' users

- **Found by** the tester of the operator's tools.
- **How it showed.** After a restore over intact data in a split, other servers' users seemed not to have read anything since the backup, until the heal.
- **Cause.** The restore kept only local users' receipts, and relied on peers for the others.
- **Fix.** A restore and a rebuild keep the signed receipts, and the next start imports them as if a peer had sent them.
- **Rejected.** Converting the unsigned rows loses the ranges that a reader has skipped, and so shows too many readers.
- **Test.** `OutdatedDiskTest.restoreInASplitKeepsTheReceiptsOfAnotherServer`.
- **Cost.** The table `SALVAGED_SIGNED_RECEIPTS`, which is empty again once its rooms are held.
