# Aliases and profiles got 404 while their rows were missing

- **Found by** the recovery tester.
- **How it showed.** Before `weft key recover`, a join by alias failed as if the room did not exist.
- **Cause.** The handlers read an absent row as a final answer.
- **Fix.** `ReplicatedTable` has no plain read. Aliases use `findOrRetry`, and profiles and invites ask whether the account may be lost. A peer gets `M_UNKNOWN`, which every release reports as 502.
- **Test.** `IncompleteLogTest.lostAliasAndProfileAreNeitherDeniedNorTaken` and `eachResponseIsTheControlsOrRetryable`.
- **Cost.** No new alias can be created while the log is incomplete.
