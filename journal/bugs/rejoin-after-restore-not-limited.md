# A rejoin after a restore continued the old timeline

- **Found by** the record check, once, with seed 10 and `--topology`.
- **How it showed.** A user left a room, and their device got the leave. Their server was restored to a time when they were joined, and they joined again before that device synced. The room came with `limited: false`, so a client that had discarded it was not told of earlier events.
- **Cause.** The token was lowered to what the disk kept, where the user was joined.
- **Fix.** The first timeline after a rollback is limited if the user has left and rejoined within it.
- **Test.** `RolledBackTokenTest.rejoinAfterALostLeaveLimitsTheTimelineOfAGaplessClient`.
- **Cost.** Such a client reloads that timeline once.
