# An outdated replica revived a replaced password

- **Found by** the recovery tester.
- **How it showed.** A wiped server that reached only a replica from before `weft user reset-password` accepted the old password, and answered the new one with 403.
- **Cause.** A returned account row counted as current.
- **Fix.** On an empty disk, returned passwords get 503 until the named replicas have answered ([reasons](../outdated-replica-credentials.md)). Ended logins still return.
  The wipe has its own row, because the tester of data losses showed that a rebuild replaces the stored cause of the loss.
- **Test.** `OutdatedDiskTest.outdatedReplicaRevivesNoPasswordAfterAWipe`, `rebuildAfterAWipeRevivesNoPassword`.
- **Cost.** New logins wait for an unreachable replica or the operator. Existing logins send and read.
