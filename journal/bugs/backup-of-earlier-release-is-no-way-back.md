# A backup of a running 0.3.0 server was no way back (OPS-1)

- **Found by** the newcomer tester.
- **How it showed.** The new `weft backup` printed "Saved", and the restore of 0.3.0 called the backup damaged.
- **Cause.** The command rewrites the copy in its own format.
- **Fix.** It refuses a running server of another release, and names both.
- **Test.** `UpgradeTest.backupOfARunningEarlierReleaseIsRefusedOrKeepsItsFormat`.
- **Cost.** A backup job that starts between the installation of a release and the restart of the server fails.
