# The cost of a live event, and a heal on a saturated machine

## The problem

A live event cost 580 to 670 µs in release 0.3.0, for a target of 300, and 170 on a saturated core. With many servers on a core, a heal never ended.
**Both CPU targets are still missed.**

Unless stated otherwise, runs shared a 32-core Xeon virtual machine without hardware counters, at a load average of 15 to 100.
CPU is the sum of `schedstat` over 10 s of `capacity/live.json`, after 20 s of load. Variants ran as different servers of one run, once. Equal servers differ by 5 to 10%.

## The profile at `3d96131b`

| Cause | Share |
|---|---|
| Import, without the signature | 13% |
| Ed25519 | 7.5% |
| `epoll`, `recv` and `write` | 16% |
| TLS records | 5.6% |
| HTTP, sends and `/sync` | 21% |
| Commits, with the hand-over between threads. The mirror has 1.0 | 11% |
| `RoomReplica.updateLinks` | 6.2% |
| Building and sending packs | 1.8% |

An event allocated 35 KB, over half of it for clients. The server log, receipts and direct delivery did not show; the load has no receipts.

A trace of system calls showed what the profile did not: **the loop woke up twice for each event**, often for one small frame or a timer of 1 ms.

- Each room had its own `SilenceProbe`, although a probe counts its peer's events of all rooms. So every room with a busy parent was updated every 300 ms, silent rooms too.
- Each link announced at its own time, in its own packet.
- Each announcement scheduled an update, even if its tips were stored.

## Normal load

| Change | µs before; after | Verdict |
|---|---|---|
| Transparent huge pages | 736; 700 | **Kept**, for 1 MiB |
| C2 for the allocation of lambdas | Not measured apart. Its share of the profile did not visibly fall; an earlier experiment found 3% | **Kept** |
| One probe for each connection, a shared tick, no update for stored tips, and one update a second after appends | 592; 536. `updateLinks` fell to 1.5%, and wake-ups from 1.97 to 1.6 although half of the peers were old | **Kept**: see [the shared tick](#the-shared-tick) |
| `-Xms40m -Xmn8m` | Private memory fell from 118 to 106 MiB, and collections rose from 13 to 25 µs | No: a heal needs the survivor spaces |
| No C2 at all | 111 MiB | No: a heal needs its SHA-256 |

My first version rounded each announcement's time down. Both ends of a link then announced in the same tick, so neither omitted its tips, and `BusyServerTest` counted 3,778 for a limit of 2,700.
Rounding up gave up to 2,868. One end now waits a tick longer. Rounding the deadlines of a room in a catch-up made `FailoverTest` miss its limit by 0.1 to 0.5 s, so those are exact.

Not built, with the most that each could save according to the profile:

| Design | Bound | Reason |
|---|---|---|
| An import of single events without the pack machinery | About 3% | Decoding and set-up take 1.7%. The rest is checks and the append, which stay |
| Relaying frames as received | 0.8% | Small packs are already relayed from the cache |
| A preallocated write-ahead log | About 4% | `fdatasync` spends 1.8% on the inode, and the memtable takes 1.9%. The mirror and the purge assume append-only files |
| One frame for each peer and tick | | Frames already share a record. With a spare core, a connection carries about one event in the time that the delivery limit allows |

## Saturation

Ten servers on one core took 250 µs an event, with batches of seconds. So batching alone cannot reach 170.

`capacity/saturated-heal.json` has 25 servers, which are confined to two cores from the second load on. That is the density of `federation` on 32 cores:

```sh
CONFINE_STEP=6 CONFINE_CORES=0,1 scripts/compare-versions.sh scenarios/capacity/saturated-heal.json OLD NEW -- --fill-rate 5000
```

Late events made rooms poll for announced tips and recompute their trees: `updateLinks` took 17%, as much as all imports.

| Version, one run each | Heal, s | Small rooms, s | `updateLinks`; imports |
|---|---|---|---|
| With the changes above | Over 60 | 37 | 17%; 17% |
| and a send interval of up to 500 ms, with repair timeouts and a pause between updates that grow with it | 44 | 18 | 5%; 30% |

A gap also had only one peer's share of the import. The shared tick's commit gives it a queue and budget of its own, which was not measured apart.

## The shared tick

Commit `4bd1a86d` has all these changes. It alternated with its base, `71bd35db`, on an otherwise idle machine with 32 AMD EPYC cores.
The three workloads ran at the same time, so the absolute cost is not comparable with the figures above.

| Figure | `71bd35db` | `4bd1a86d` |
|---|---|---|
| A live event, µs | 946, 968, 936 | 774, 799, 838 |
| Private memory, MiB | 122–123 | 125–128 |
| Delivery p99 with ten servers on two cores, ms | 260, 393, 323 | 199, 207, 328 |
| The saturated heal, s | Over 60, three times | 45, 41, 54. In the last run, clients missed the timeout of 60 |

On the shared machine at a load average of 94, nearly the same code needed over 60 s.

It stayed unmerged at first, because three tests failed. On a later base, these did:

| Test | Cause | Change |
|---|---|---|
| `BlockedPairTest`: no dial, for a minimum of 8 | A relayed pair is not dialed. The minimum held only while one pair happened to have no relay; `d202f780` also makes no dial if the cut comes 0.7 s later | The minimum applies to a new case without relays |
| `UncomparedServerTest`: an expected failure passed | It failed only if the gap was imported just before the proof that had waited behind it. `d202f780` passes with 12 of 18 delays | The test limits the time of the proof, and fails again |
| `FilledLinkTest`: 30.7 s, for a limit of 30 | An unverified pack of the largest size counted as a slow link, so fetches waited up to 160 s. `d202f780` took 22 to 53 s with seeds 1 to 8 | An incomplete pack of over 512 KiB reports no slow link: 10 to 12 s |

`FailoverTest`'s pause passes on this base. With seeds 1 to 8 and both sides, it exceeds its limit in 2 of 16 cases, before and after the change. I did not find the cause.

## Shares of time

A budget of its own in each iteration of the loop left the gap 7% of the CPU: every server stored one pack in 2 to 4 s, and the heal took 55 and 59 s.
A saturated loop makes only 5 to 8 iterations a second, and the work for clients, timers and sockets fills each.

| Version, cumulative; one run each, at a load average of 70 to 160 | All servers hold the gap, s | Heal, s |
|---|---|---|
| The shared tick | 50 | 59 |
| The gap's turn lasts three times as long as the other work, two runs | Over 53; 39 | 61; 48 |
| Instead twice as long, other input of peers as long, and response timeouts grow with the overload | 17 | 36 |
| A starved server keeps its slack for 20 s after its own gap | 19 | 25 |

**Wrong guess:** I expected the second row to suffice. The first servers finished in 10 s, but their children waited: credits stood behind live input for up to 5 s.
One of those runs also had 302 late responses and 614 changes of a parent, although no server had failed. The third row's two changes were not measured apart.
The last row rests on one pair of runs.

Not built: credits that overtake other messages, which must still follow their `Subscribe`; and a limit on the automatic seal, which took 7% of four profiled servers in this heal but counts its evidence in polls.

## Result

`d202f780` alternated with `9abbe506` on an idle machine with 32 AMD EPYC cores. The saturated heal ran on two of them, beside `live.json` and then `heal-pair` on twenty others.

| Figure | `d202f780` | `9abbe506` | Target |
|---|---|---|---|
| A live event, µs | 849, 818, 837 | 748, 736, 744 | 300 |
| Wake-ups of the loop for each event | 1.9–2.0 | 1.5 | |
| Private memory, MiB | 119–127 | 119–128 | 90 |
| The saturated heal, s | No result within the run's 130 s; 44.5, 40.6 | 28.3, 18.8, 19.4 | 60 |
| Its clients, s | 51.9, 52.0 | 35.9, 31.0, 29.6 | |
| Its small rooms, s | 19.9, 12.6 | 27.0, 15.4, 16.8 | |
| Its bytes across the cut, MB | 20.6, 15.5 | 11.3, 9.1, 9.9 | |
| Its confirm p99, s | 1.0, 1.2 | **7.7, 2.4, 3.2** | 0.05 |
| Its delivery p99, s | 10.0, 9.5 | **22.7, 14.1, 15.6** | |
| `heal-pair`, s | 0.84, 0.78, 0.65 | 0.88, 0.77, 0.70 | 0.8 |

**The heal takes half the time, and clients wait longer during it**, because they have a quarter of a saturated loop.

The remaining targets, at `9abbe506` or shortly after:

| Figure | Result | Target |
|---|---|---|
| Confirm p99 in `floods-and-restarts`, one run on the idle machine | 17 ms; 43 ms in its worst step; 848 ms in the report's class `heal_across_cut` | 50 |
| Confirm p99 in the heal of `capacity/live-heal.json`, on the idle machine | **104, 78 ms** | 50 |
| An idle server with 120 rooms, two to three minutes after its load, at a load average of 55 | **0.40% of a core**, and 0.39 at `d202f780`. No cause exceeds a fifth | 0.3 |
