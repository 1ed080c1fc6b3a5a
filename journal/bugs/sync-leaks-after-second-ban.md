# `/sync` gave a banned user what followed the ban

Found by independent testing of merges. Both sides of a split banned one user. After the heal, a sync from an old token had all that this side wrote after its ban.

**Cause.** Pages served every position up to the departure, "as a client without lag would have received it". The late ban won in resolution, and its position is the end of the split.
`VisibilityPropertyTest` has one server, and `ConvergenceTest` never asked what a removed user had been sent.

**Fix.** Outside the departure's past, `ReadAccess` serves only the positions from the latest join to the first event that may have ended it. The first design stopped at the removals that are concurrent
with the departure. That leaks if the departure descends from a canceled kick, or if resolution dropped the join for a concurrent join rule, with no removal at all.
A state section no longer reveals the key of an unreadable event through a synthetic removal.

**Tests.** `DepartedReaderTest`, and `SyncLagPropertyTest`, which compares lagging clients with one that syncs after each event. The old rule fails 28 of its 150 seeds, and the new one passed 3,000.

**Cost.** A sync of a removed user scans the state events since the join. After a canceled kick, or a power event concurrent with the join, the last pages omit the events that are concurrent with the departure, as `/messages` does.
A client that has read a part of those pages when the user joins again finds them in `/messages` only.
