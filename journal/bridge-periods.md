# When a bridge's user was in the room

**Problem.** A bridge gets the events that arrived while one of its users was joined. That fact was not stored. `EventSelector` inferred it from the order of member events in the log, with one special case for each way in which a merge can cancel a join or a ban.
A data loss returns the log in another order (CLIENT-62), and two histories of concurrent removals have the same member events (CLIENT-64 and 65).

| Option | Verdict |
|---|---|
| A rule on the graph alone: only the causal past of the removal | Needs no row. But a lagging bridge would miss what a prompt one gets: the events that arrived before a concurrent kick. Not built |
| Store the heads at each removal, and correct the positions with them | Keeps all special cases, and covers no canceled join or ban. Not built |
| Store the periods in which the resolved state had a joined user | Chosen. Aliases already had such rows, so both use `FollowedPeriods` |

A change is recorded in the task after the append, with the heads of the log at its cause. The special cases are deleted, and the three tests that were expected to fail pass.

A log that was not observed needs periods too: after an upgrade, for a new service, or if no replica returns the rows. Each event of this server cites all that had arrived, so its state is the resolved state of that moment, in any order of the log.
Joins, leaves and local bans are therefore exact without a row. For a change by another server between two such events, the cause is the candidate that gives the bridge the least.

**Cost.** A replicated row of up to 7 kB for each change, and 128 for each room and service. It is one period for all of a service's users, so a second user's membership covers the first one's removal.

**Limits.** If the rows are lost, a remote removal counts from its position in the returned log. Two changes within one pack count as none, unless an event of this server lies between them. If a restored server records a change while no replica is reachable, it can replace a lost one.
