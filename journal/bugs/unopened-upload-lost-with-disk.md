# A dead disk lost an attachment that nobody elsewhere had opened

- **Found by** the tester of the documented caveats.
- **How it showed.** After a wipe, the message returned and its file got 504 for good. The status had counted no upload without a copy.
- **Cause.** Only uncited files and those of single-server rooms entered the server log.
- **Fix.** Every upload enters it, and the status counts each that has not. [The design](../log-quotas.md) has the quotas.
- **Test.** `SharedRoomRecoveryTest.unopenedUploadSurvivesAWipe`, and `ServerLogTest.rowsDoNotWaitForReturningUploads` and `erasedUploadLeavesAnOutdatedReplicaWithoutBeingFetched` for large logs.
- **Cost.** A file is stored again in its server's database and in those of up to three replicas, each with a mirror. It crosses to up to two other sites, and again to each new replica. A metered link still carries no copy.
