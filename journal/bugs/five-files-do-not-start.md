# The guide's five files did not start a server

- **Found by** the recovery tester.
- **How it showed.** After a dead disk, the start failed for lack of `admin.token`.
- **Cause.** Only `weft init` created that file.
- **Fix.** A start creates a missing token file, and logs that.
- **Test.** `RecoveryProcedureTest.startReplacesAMissingAdminToken`.
- **Cost.** Monitoring needs the new token.
