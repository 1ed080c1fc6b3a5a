# State resolution at catch-up speed

> **Superseded for new rooms** by [registers](registers.md). Rooms of the earlier versions still use it.

## Problem

A heal ingests 200,000 events a side in about one CPU-second. With 5% or 15% of them state changes on 75 servers, most
frontiers have several elements, so tens of thousands of resolutions run in a room of 4,500 members. The specification's
algorithm reads every state and every auth chain whole each time.

## Measuring

`StateBenchmark` in core's test tree times the thread's CPU for ingesting the other side: merging, verdicts, adding, commits.
A case is `state percent, delay, burst length`. `16,1` is light concurrency. `1000,50` is a fill: servers send bursts and lag by
1,000 events. `200,1` is the worst honest case we could think of: every event cites up to 64 tips and lags by 200 events.
One state event in seven changes power levels. Every version below gives the same state digest in each case.

All figures are from a shared 32-core EPYC machine with a load average of 3 to 45, serial GC, three runs in one JVM. The same
build took 457–575 ms for `15,16,1` at load 5 and 763–850 ms at load 11. So versions were run side by side, and differences under
about 20% mean nothing.

## Design, and the options rejected on paper

| Question | Chosen | Rejected, and why |
|---|---|---|
| Ancestry | A chunked persistent bit set for each cached frontier. A merge is an OR. | Vector clocks over chains: 75–150 lanes are 300–600 bytes an event, the whole memory budget, and 10,000 hostile lanes need sparse clocks too. |
| Conflicted set | XOR of bit sets of the states' events, skipping shared chunks | A k-way diff of the key trees: changed keys are scattered, so 40 states differ in nearly every leaf. |
| Auth difference | XOR of bit sets of the auth chains, updated with each state | Persistent reference counts: five more path copies an event. Removal instead looks for a citing event that is still in the chain. |
| Conflicted subgraph | Search along inbound edges from the conflicted events that are in every chain | A search along auth edges passes every power levels event since the oldest conflicted membership. |
| Message verdict | No resolution if the sender's membership is unconflicted and no power levels in the room's history restrict that sender or type | Resolving for every new frontier: in `200,1` that can be one for each message. |
| Power levels | A persistent array that shares nodes with its predecessor | A map for each event: 8,500 events of 100 users. |
| Restart | Events and frontiers load from blocks; a state is rebuilt from stored deltas | A state for every event in the heap, or resolving again. |

An event counts as part of its own auth chain. Then the full conflicted set contains every auth path between two of its events,
so step 1 of the algorithm need not search outside it.

## Steps

Ingest time in ms, least and greatest of three runs, the six versions of a case side by side at load 11. Each row adds one change.

| Version | `15,16,1` | `15,1000,50` | `15,200,1` |
|---|---|---|---|
| First version | 763–850 | 1,761–2,140 | 4,653–6,621 |
| Merge all inputs at once by word, with cached elements; the two fixes below | 764–955 | 1,847–1,973 | 4,341–5,364 |
| Sets of restricted users and types, not maps of extreme levels | 889–914 | 1,824–1,966 | 4,956–5,754 |
| Memoize the mainline comparison | 716–1,016 | 1,694–1,976 | 5,101–5,932 |
| Do not copy equal chunks in a union | 899–956 | 1,418–2,138 | 4,038–4,829 |
| Mainline sort on primitive keys; mainline nodes in an array | 803–868 | 1,408–1,491 | 3,923–4,679 |

The last row gains about 20% on the fill case. Together the steps gain about 25% on the two heavy cases and nothing on the light
one. The third and fourth rows were wrong guesses: the profile showed 10% and 17% in those methods, but no gain is visible, and
the mainline's share only fell to 12%. The profile is now flat. Its top lines are dependent loads (the user look-up, tree nodes,
cache entries), and only the user look-up exceeds 8%. In `200,1`, merging was still about half of the time when last profiled.

Two tests that bound the deterministic work count found quadratic costs in the first version:

| History | Work count | Cause and fix |
|---|---|---|
| 10,000 forks from random old frontiers | 2,472,663, now under 400,000 | Each uncached past was searched down to the root. Pasts now use the same checkpoints as states. |
| 10,000 forks of one member event | 528,798, now under 200,000 | Replacing an event scanned all 10,000 events that cite it. Auth events of an added event now skip the scan. |

Indexing loaded frontiers once, not at each growth of the table, took a cold load of `15,200,1` from 387–557 to 235–261 ms. The
first merge now pays for one indexing.

## Results

At load 21. *Resolve* is one resolution of the two sides; the first run is partly cold.

| Case | Ingest ms | Resolve ms | Heap MiB |
|---|---|---|---|
| `0.2,16,1` | 62–151 | 4–9 | 2.2 |
| `0.2,1000,50` | 45–135 | 1–7 | 2.4 |
| `0.2,200,1` | 140–213 | 2–3 | 2.2 |
| `5,16,1` | 304–447 | 23–32 | 7.3 |
| `5,1000,50` | 360–459 | 18–46 | 8.8 |
| `5,200,1` | 1,346–1,649 | 16–37 | 10.8 |
| `15,16,1` | 875–1,040 | 47–78 | 16.9 |
| `15,1000,50` | 1,129–1,290 | 43–59 | 17.2 |
| `15,200,1` | 5,244–5,881 | 62–82 | 30.2 |

In a fresh JVM with an in-memory store, `15,16,1` (about 64,000 state events) loads in 171–221 ms. Its first current state takes
288–371 ms more, with 16,450 point reads. RocksDB will add to that.

The property test ran 1,500 seeds against the reference without a difference. Five injected bugs (no subgraph, no removal from auth
chains, no mainline, a missed restriction, no eviction on rollback) failed 17 to 104 of its 150 default seeds.

## What remains

- At 15%, and at 5% with 64 tips, state work alone uses up the one-second budget.
- Each new frontier that spans both sides costs a whole resolution if the current state, a state event or a conflicted sender needs it.
- A frontier of k forks costs O(k) to merge and resolve, and an attacker can present a new one with each event. Storage stays linear,
  because a frontier above 160 elements stores its inputs. Time does not: 10,000 forks cost 0.4 s with one resolution, 1.0 s with 156,
  and 3.3 s with 1,250. Every conflicted event must be replayed, so only the per-peer charge bounds this.
- An attacker who defeats the caches can force a rebuild along the whole history for each event. That is charged too.
- The work count was 0.4 to 0.9 of the measured microseconds at 15%, depending on load, and twice them for the 1,250 resolutions. It omits the fixed cost of a
  message and the comparison of power levels in a replay.
