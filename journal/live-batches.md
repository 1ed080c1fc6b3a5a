# Batches of live events

**Problem.** A live event cost about 750 µs, for a target of 300, and live traffic took half of a server's CPU time in a heal of 400 servers.
The profile is flat: each event pays for a wake-up with cold caches, a TLS record, a pack and part of a `/sync` response.

**Decision.** An event waits once, for up to 100 ms, where its path turns down the tree, and a busy server reads its peers every 20 ms ([rule](../docs/internals/live.md#batches)).
