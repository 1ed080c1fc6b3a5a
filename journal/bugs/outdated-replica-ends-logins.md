# An outdated replica ended valid logins

- **Found by** the recovery tester.
- **How it showed.** A wiped server reached only a replica that had missed a login. That token got 401, and its room keys were dropped.
- **Cause.** One replica that the roster called complete ended the wait, although the roster named others.
- **Fix.** [One stored state](../log-completeness.md), which waits for every replica of the merged roster.
- **Test.** `LogCompletenessTest.outdatedReplicaDoesNotCompleteTheLog`.
- **Cost.** After a loss, one dead replica delays final denials for up to 7 days.
