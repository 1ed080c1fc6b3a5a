# A costly pack blocked its room's sends

- **Found by** the developer of the hostile servers ([../hostile-servers.md](../hostile-servers.md#one-pack-could-stall-a-server)). One send waited for 2.0 s of counted work.
- **Cause.** A partly authorized pack has uncommitted state events that hold their positions in the log. Any append invalidated them, so every send waited.
- **Fix.** A message that cites all tips adds nothing to the state graph. It is now appended at once, without a commit of that graph, and the pack's rows and state events move behind it at their commit.
  Any other writer waits for at most 25 slices, about half a second, and then makes the pack start over. That happens once between two stored packs, so that writers cannot starve imports.
- **Tests.** `CostlyPackTest`, which also checks that all joins of the pack enter the state, and `TextStoreTest.messagesBetweenSlicesPrecedeThePack`.
- **Cost.** A costly pack can be authorized twice. No change of format or protocol, and no verdict depends on a position.

## Still open

After a pack has started over, state events wait until it is stored (`CostlyPackTest.everyStateEventWaitsForAtMostASecondOfResolution`, expected to fail). So do messages in a room with over 64 tips,
or beside a pack that returns this server's own lost events. These remedies were considered and not built:

| Remedy | Obstacle |
|---|---|
| Start over for every state event | A room with one each second would never store a pack of two seconds |
| Commit the authorized part | No signature covers it, so it could not be relayed |
| Keep the verdicts and deltas, and renumber them behind the local event | State events, keys, frontiers and deltas all cite indexes, and a wide frontier's record has a digest of them. Merging the frontiers again has no bound either |
