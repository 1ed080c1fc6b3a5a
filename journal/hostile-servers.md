# Hostile servers

## Problem

Ten behaviors had to run as real processes and in the simulator, and to be strong enough that passing means something. An honest
server takes events only on streams that it subscribed to, so an attacker that merely sends bad packs reaches its few tree neighbors.

## Design

`HostileProtocol` filters the frames of an honest `Node`. A second implementation of the protocol was not built: the filter gets
TLS, the directory and real history for nothing. It dials every member, asks each for an eager link and claims full presence.

Three first versions were wrong.

| First version | Fault | Now |
|---|---|---|
| The colluding relay sent 64 uncited tips in every third pack | It was suspended most of the time, and stored 4,353 of 10,000 forks | Six packs in eight merge their own forks |
| `backdate_after_ban` let the node's merge events out, and resent events until they came back | The merges forked its branch, and the duplicates restarted its streams | The node's streams end, and each stream gets an event once |
| After `stop-attacks` the process was honest again | It delivered withheld events during the audit: 28 false violations | It goes offline. The simulator still tests the return to honesty |

## What the attacks found

The first real runs never converged: 14 servers in 90 s, and 40 servers in 300 s.

| Finding | Evidence | Fix |
|---|---|---|
| Honest relays were suspended for "198 fork tips" | The logs of the first run | Only new events count, and a built pack keeps the limit |
| A heal after 10,000 forks never ended | `ForkFloodTest`, 60 s timeout. By the code, the source resent branches that the heads omit, and the duplicates restarted the stream from the same heads | The source adds the heads' ancestors; only duplicates from after the subscription restart it. The two were not measured apart |
| Meaningless bytes counted as progress | `false_summary` at an end of the link: 10.3 s to heal on 10 servers, and 19 s of delivery on 6 | 256 KiB of credit after each pack of new events: 2.0 s to heal on 6 |
| A trickle passed for a slow link | 53 s | A trial of another source on short paths: 12.6 and 22.9 s at the two ends. With prompt lazy links: under 3 s |
| One far handshake in 12 s left small rooms without lazy links | `hostile-relays.json`, four seeds: 19.2, 30.8, 4.6, 15.4 s | Not rationed under 20 ms: 4.5, 3.7, 3.9, 3.8 s |
| Repeated history was charged by the event | 7.4 MB/s served, with events of 60 kB | Charged by the byte: under 1 MB/s |
| Children returned to a hostile parent after each suspension | 10 subscriptions to third servers in 100 s | Five minutes of probation: at most 6 |
| No `Receipt`, no automatic seal | Reading | 15 s on an open connection count as a hand-over |
| 100 MB of invites from one peer, read by each `/sync` | Reading | 1 MiB |
| Packs were not charged for their weight, nor descriptor changes for the rooms that they wake | Reading; no test | Charged |

For the far handshakes, the near budget of 2 a second was tried too. It healed in 5.0, 4.6, 3.9 and 4.0 s. In an honest simulated heal it
used 0.76 of the permitted bytes, against 0.74 before and 0.87 for the chosen form. It is a change of one line in `Dialer`, and the one to take if
that guard becomes tight.

## Fork floods

`AttackBenchmark 1`, with `-XX:+UseSerialGC -XX:MarkSweepAlwaysCompactCount=1`: 8 simulated servers chat for 60 s. Delivery is the worst, in
steps of 200 ms. Memory is the growth of the heap divided by 8, so it includes the simulated disks and the attacker. Resolution is the
work counter's estimate on the busiest honest server. The honest servers ended with equal tips and state in each run.

| Attack | Events | Branches | Most tips | Resolution, ms | Delivery, ms | MiB a server |
|---|---|---|---|---|---|---|
| None | 297 | 8 | 7 | 0 | 200 | 0.4 |
| Messages, alone | 2,288 | 163 | 7 | 0 | 200 | 2.3 |
| State events, alone | 2,288 | 163 | 7 | 19 | 200 | 3.2 |
| Messages, relayed | 15,957 | 10,049 | 7 | 0 | 4,620 | 17.7 |
| State events, relayed | 15,937 | 10,051 | 7 | 843 | 4,620 | 24.4 |

The 7 tips are those of the concurrent joins. In the relayed runs both colluders also withhold.

## `scenarios/hostile.json`

40 real servers, in the order run, on a 32-core machine that other work kept 84 to 94% busy. No run had a violation.

| Run | Heal, s | Peak memory, MiB | Median CPU, s | Delivery p99 without a cut, ms |
|---|---|---|---|---|
| Hostile, before the changes to lazy links | 25.2 | 235 | 57 | 880 |
| Without the `hostile` list | 2.3 | 226 | 28 | 73 |
| Hostile | 7.7 | 238 | 56 | 3,533 |
| Without the list | 2.0 | 225 | 32 | 61 |
| Hostile, with probation | 8.1 | 236 | 58 | 2,155 |

The target, twice the plain run + 5 s, is 9.1 s. There are only two runs of each kind. Delivery misses its guard by far, and was not
profiled. The likely cause is that a graft ends after 30 s while the hostile parent stays, so the repair delay is paid again.

## One pack could stall a server

A lone member with two free forks writes two branches of 2,700 joins each, and a third of 2,700 state events that cite both. Each of
those needs a new resolution. Simulating that one pack took 10 s of wall time on the busy machine, its creation included, and the work counter charged 2.5 s. A
pack was authorized in one slice, so fair queueing acted only afterwards.

Refusing costly packs would break convergence, because an honest server that writes during a catch-up produces the same shape. The fix is
to authorize a pack in slices while the room's appends wait. That is now built, with slices of 20 ms of counted work. Readers reach the state graph only
through stored frontiers, and any other writer aborts the import, which then starts over. The attacked room itself still waited, until [a later fix](bugs/costly-pack-blocks-sends.md).

## Retained heap under fork floods

The heap's growth, in the table above, included the simulated disks and the attacker, and depended on the collector. `RetainedSize` instead walks the object graph from one honest node,
stops at the simulator's classes, and estimates the JDK's containers. It gives the same figure in every run, so `ForkFloodTest` can bound it: growth of 4 MiB for a lone attacker, and 24 MiB
through a relay. `AttackBenchmark 1`, the largest honest node at the end of the 60 s:

| Attack | Events | Branches | Most tips | Resolution, ms | Delivery, ms | Retained MiB |
|---|---|---|---|---|---|---|
| None | 297 | 8 | 7 | 0 | 200 | 0.45 |
| Messages, alone | 2,288 | 163 | 7 | 0 | 200 | 1.86 |
| State events, alone | 2,288 | 163 | 7 | 19 | 200 | 2.72 |
| Messages, relayed | 15,964 | 10,051 | 7 | 0 | 10,710 | 10.50 |
| State events, relayed | 15,939 | 10,046 | 7 | 919 | 10,920 | 16.17 |

Part of that is caches, which are bounded. Branches and state events are not: colluders can add them for as long as they keep their keys. The worst delivery through a relay had been 4,620 ms
before the changes for congested links; I did not trace the difference. After the fix of the congestion estimate it was 2,310 ms, and the five
rows retained 0.42, 1.66, 2.47, 8.00 and 12.72 MiB.

## Honest servers on probation

Probation slows a server's gaps in all rooms, so its evidence must be impossible for an honest server. A review found four kinds that were not.
The random runs had found none of them.

| Evidence | Honest cause | Effect in the simulator | Change |
|---|---|---|---|
| Too many requests | 60 servers that send at once every 4 s announce 60 tips | At least three refusals in 100 s | The sender paces its lists. A higher limit would have let floods cost more |
| An invalid pack | An operator's erasure | 3,000 events of another room took 17 s, not under 2 | It suspends only in its room |
| Over 32 forks | Another server holds a replaced key | 17 s likewise | Forks count by key, not by name |
| A replay | Two origins fork after the subscription, or its heads had locators or were truncated | Found by reading; not reproduced between servers | The source ends the stream, and the receiver remembers what its heads excluded |
