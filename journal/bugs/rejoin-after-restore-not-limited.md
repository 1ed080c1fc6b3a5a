# A rejoin after a restore continues the old timeline

- **Found by** the record check, once, with seed 10 and `--topology`.
- **How it showed.** A user left a room, and their device got the leave. Their server was restored to a time when they were joined, and they joined again before that device synced. The room then came with `limited: false` from the restored position. A client that had discarded the room at the leave was not told that earlier events exist. One that keeps left rooms misses nothing.
- **Cause**, inferred from the record. The token is lowered to what the disk kept, where the user is joined, so a gapless client is served as if it had never received the leave.
- **Fix.** None yet. The first timeline after a rollback could be limited if the user's membership ends within it.
- **Test.** The finding `K15_rejoin_not_limited_after_rollback` of the record check is an expected failure. No deterministic test exists.
