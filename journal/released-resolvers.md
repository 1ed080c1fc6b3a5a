# Rooms of the released versions must heal, with unchanged results

## Problem

At 1b6777a5 `moderated-stages` did not converge, `moderated-gap` took 136 s, and after restarts beside fork floods the confirm p99 was 1.5 s. In profiles the ranked replay took 83%, 75% and 56% of the CPU time (the last with the attackers).
It cost 23 to 30 µs for each event of the region, for every new frontier, in one task of the event loop. Its work counter reported a fifth of that.

All figures are from a shared 32-core machine with a load of 15 to 65, and are single runs unless several are given.

## Not built

**An incremental replay.** One new event of a higher rank adds a first round, and can change every later one. We found no way to reuse verdicts that provably keeps all results.

**A current state that lags the log.** Dozens of callers assume that the current state covers every stored event. A lag would show a banned user later messages.

**Several packs in one commit.** It would remove the quadratic cost, but imports would have to cite uncommitted packs. An upgrade of the room is the remedy.

## Changes

**1. Derive each fact once.** `ReplayCache` keeps what no frontier changes: an event's past, uses and restrictions. The pasts took 30% of the time, because each sweep rebuilt them through a cache of 2,048 entries.
A conflict search resumes from the last scan of an ancestor. The winning power levels come from one pass over their tree instead of a sort. Only the first witnesses after lost levels are counted. These parts were measured only together.

| The state events of a real run, replayed under C1 | Before | After |
|---|---|---|
| Ranked, 9,775 events: the last resolution | 224 ms | 12 ms |
| Ranked, 83,517 events: the last, with 3,500 new events | 2,502 ms | 249 ms |
| Version 12, 87,709 events: the longest | 759 ms | 502 ms |

The causal replay got only a shortcut: it first tests whether an event's own auth event is the result of its search through a lineage.

**2. Resolve in slices, before the commit.** An import resolves the state after its pack while clients still read the state before it. The replay runs as a coroutine, because rewriting two frozen algorithms as state machines would risk their results.
The first version started its thread in `core`, which `ArchitectureTest` forbids; the host now provides it.

We expected 1 and 2 to suffice. `moderated-gap` fell to 22 s, but version 12 rose from 40 s to **82 s**, and `moderated-stages` **still did not converge** at a machine load of 64.

**3. A cache of their own for resolved states.** Half of the remaining resolutions were repeats: a pack's thousand new states evicted the current one. Version 12 then took 34 s, together with its shortcut. The ranked replay's share of the CPU fell from 55% to 33%, but its heal stayed at 21 s on a busier machine.

**4. Backpressure.** A region stays as large as the split until all tips descend from its canceled events. Slow servers write more concurrent events, which keeps it large, so no constant factor is safe.
Local state events now wait while replays take over a fifth of the time, for at most 5 s. We rejected a fixed rate limit, which would delay bans in calm rooms, and a limit of 1 s, which hardly lowers the rate of 24 servers.
With 3 and 4, `moderated-stages` took 4.8 and 3.1 s at a load of 17, and 13.1 and 12.7 s at a load of 65. The two changes were not measured apart there. The cost: a hostile member can delay a room's state events by those 5 s.

**5. Stored fork budgets.** A restart forgot which keys flood, so each attacker could again deliver 120 extensions of its old forks in 10 s. The counts now expire by running time and are stored.
With changes 1 to 5, the confirm p99 after four restarts was 10 ms, and 16 ms at a load of 40.

**6. The sealer runs in slices.** Its poll took about 150 ms of each second of a heal.

`heal-pair` in a ranked room, alternately, with changes 1 to 5:

| | Heal, s | CPU time of both servers, s |
|---|---|---|
| 1b6777a5 | 2.83, 2.69, 2.47 | 6.3, 5.9, 6.2 |
| After | 2.51, 1.70, 1.32 | 4.8, 4.4, 3.6 |

## Unchanged results

The old and new code gave equal verdicts, states and canceled sets on 1,000 seeds of `StagedHistory` in both versions, 16,000 small random graphs and the three real histories above.
`ReleasedResolutionTest` keeps 24 recorded seeds, and runs them with slices, cancellations, interleaved resolutions and full caches.

## What remains

- A heal is quadratic in its state events. With all changes, `moderated-gap` took 45 s in version 12 at a load of 37, which is no gain over the 40 s before at a load of 10.
- `moderated-gap` peaks at up to 313 MiB, against 286 before.
- With 20 messages and 10 state changes a second during `moderated-gap`, the confirm p99 in the heal was 0.5 s, and a second convergence after the load took 17 s. Slices of 10 ms instead of 4 gave a p99 of 0.9 and 1.4 s. Full collections of up to 290 ms are the longest pauses that we identified.
- A state event still waits for the whole of a costly pack that has started over once (`CostlyPackTest`). Keeping the pack's progress would need its uncommitted events, keys and frontiers renumbered.
- An old parent still costs the load of its segment (`OldParentsTest`). An index of IDs and frontiers by position would add 36 bytes to the writes of every event, to shorten an attack that is already sliced and charged to its sender.
