# After a move with a new key, registrations waited for `weft key recover`

- **Found by** the tests of open bugs.
- **How it showed.** A data directory was copied to another disk, and started with a new key. Registrations got 503, although nothing was lost. Also, a restore after the end of a recovery locked the accounts that had been created again.
- **Cause.** A copy may be outdated, and the new key cannot open the old log to find out. The restore recognized writes that followed a wipe only during the recovery.
- **Fix.** `WrittenRevisions` stores the revision of each write to a replica, which the replica lists in the clear. A copy of the log that has not changed since is not awaited. A disk that started empty stays marked as such.
- **Test.** `RecoveryProcedureTest.movedServerWithANewKeyAcceptsRegistrations`, `outdatedCopyWithANewKeyAwaitsTheRecoveryKey` and `restoreAfterAnAcceptedLossLocksNoRecreatedAccount`.
- **Cost.** One small local write for each batch to a replica. A log that only 0.4.0 has written is still awaited.
