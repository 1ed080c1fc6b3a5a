# A wipe repeated server notices

- **Found by** the tester of the operator's tools.
- **How it showed.** A user was told twice of one canceled change.
- **Cause.** Only the disk recorded which changes had been reported.
- **Fix.** `REPORTED_CHANGES` is in the server log. A check waits for reachable replicas, and about a minute for the others: a repeated notice does less harm than one that is a week late.
- **Test.** `OutdatedDiskTest.wipeRepeatsNoServerNotice`.
- **Cost.** One record in the log for each canceled change.
