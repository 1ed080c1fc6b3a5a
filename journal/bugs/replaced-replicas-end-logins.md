# Replicas that were replaced in a split ended later logins

- **Found by** the tester of data losses.
- **How it showed.** A server copied its log to a neighbor in a split. After a wipe it reached only the former replicas. A later token got 401, and a stranger registered its user ID.
- **Cause.** The former replicas' roster named no later one, and was taken for exhaustive.
- **Fix.** What cannot be undone waits for every server (`ServerLogGate.mayRowsReturn`). See [the decision](../log-completeness.md#two-stages).
- **Test.** `OutdatedRosterTest.replacedReplicasDoNotCompleteTheLog`, `LogCompletenessTest`, `AccountMergeTest.unknownLoginAndItsUserIdWaitForEveryServer`.
- **Cost.** After a loss, any dead server postpones registrations, the 401 of an unknown token and the deletion of rooms for up to 7 days.
