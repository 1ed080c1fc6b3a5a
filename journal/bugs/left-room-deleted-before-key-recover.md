# Left rooms were deleted while their readers' accounts were missing

- **Found by** the recovery tester.
- **How it showed.** After a wait for `weft key recover` that exceeded the quarantine, a former member got 403 for good.
- **Cause.** An absent account counted as deactivated.
- **Fix.** No room is deleted while the log is incomplete, and no uncited upload.
- **Test.** `RecoveryProcedureTest.leftRoomStaysUntilTheRecoveryKeyReturnsItsReader`.
- **Cost.** Those deletions wait.
