# A small budget leaves uploads without a copy

- **Found by** the review of the known issues, and again by a tester whose server with a budget of 1 MiB lost its files.
- **Cause.** The server log's copy of an upload is also in the server's own database. Those copies were limited to an eighth of the free space or of `storage.budget_mib`, although the replica had space.
- **Fix.** The copies count as attachments, which the budget has never covered. They may take as much of the disk as stays free.
- **Not chosen.** No limit but the disk's reserve: the copies of an upgraded server's old uploads would fill a half-empty disk and stop its sends. Copies inside the budget would evict history for files.
- **Test.** `DeadDiskTest.uploadAboveAnEighthOfTheBudgetSurvivesAWipe`. The two tests of quotas and shares now get their 8 MiB from the replica's pool. `uploadBeyondTheSpareDiskSpaceIsReportedAndDelaysNoOther` tests the limit on the own disk.
- **Cost.** The database's directory can exceed the budget by twice the uploads. An upload still gets no copy beyond a third of the free space, beyond the replicas' pools, or over a metered link.
