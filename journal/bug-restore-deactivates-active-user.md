# A restore removed a reactivated user from all rooms

- **Found by** the operator tester.
- **How it showed.** The backup had the user as deactivated, and the server wrote a leave for each room that came back.
- **Cause.** Reactivations were not copied, and the sweep trusted any stored deactivation.
- **Fix.** A restore [copies accounts](bug-restore-undoes-revocation.md). A deactivation that only the backup has is marked as unconfirmed, and ends no membership until it is repeated.
- **Not done.** A disk snapshot or damaged log that loses a reactivation still has this result (`reactivationThatADiskSnapshotLacksEndsNoMembership`, expected to fail). A comparison of timestamps would depend on the clock, and a mark at every suspected loss would stop the sweep after a mere move of the directory.
- **Test.** `RestoreAccessTest.lostReactivationEndsNoMembership`.
- **Cost.** Such a user's later invites stay pending.
