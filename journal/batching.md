# Batching live traffic

**Problem.** A live event costs a server about 900 µs, 45 times an event of a gap, so a heal in `federation` starts with half a core.
The aims were to halve that, to confirm within 100 ms in a heal, and to raise capacity. **At normal load the cost is unchanged.** It
halves only at poll intervals of 25 ms and more, which the latency limits allow in a heal alone.

All runs used eight cores of a shared 32-core virtual machine at a load average of 35 to 120. Equal runs differ by 10% in CPU and by a
factor of two in p99. Figures are single runs unless three are listed. `scenarios/capacity/compare.sh` took them.

## Why an event is expensive

`live.json` reproduces the cost: 1,040 to 1,250 µs, 8 system calls and 3 context switches an event. It overweights sends, with 41 a second
on a server instead of 5. The profile is flat, and trivial methods are slow: one record's `equals` took 0.6%. I infer that each wake-up starts
with cold caches; the machine has no hardware counters to confirm that. Transparent huge pages saved 5 and 11%. C2 cost 28% more.

## The poll interval

I chose one mechanism, at the source: the loop reads its sockets at an interval, and imports, peer writes and commits then form batches by
themselves. Separate timers for flushes and commits were not built; they would leave the wake-ups in place.

| Interval on `live.json` | CPU, s | Context switches, thousands | System calls, thousands | Delivery p50, p99, ms |
|---|---|---|---|---|
| None | 45.3 | 129 | 316 | 18, 60 |
| 3 ms × u / (1 − u), for a utilization u | 43.2 | 111 | 315 | 20, 52 |
| 8 ms × u / (1 − u) | 42.0 | 93 | 278 | 25, 58 |
| 25 ms | 22.9 | 36 | 129 | 50, 103 |
| 40 ms, on a later commit | 19.6 | 25 | 95 | 84, 229 |
| 4 ms × u, and longer `/sync` intervals; and none, just before it | 40.6; 40.2 | 111; 136 | 318; 339 | 22, 52; 14, 35 |

I expected a few milliseconds to save a third. At 400 events a second they join almost no inputs, and each hop pays for them. So the
interval is zero below a utilization of 60%, and long only in a catch-up or on a starved core.

My first version timed the loop's own waits. A starved server looked idle, because its wait for the core was inside `epoll_wait`.
`schedstat` reports that wait, and needs less code. With ten servers on three cores, that step took a heal from 6.5 to 4.8 s, and confirm p99 from 625 to 1,945 ms.

The final version, fc2a521, against itself with the interval forced to zero. fd25c4d also lacks other changes, above all a faster import.

| Load | Figure | fd25c4d | Without the interval | With it |
|---|---|---|---|---|
| `live.json` | CPU, s | 47.3, 47.2, 44.6 | 42.5, 50.4, 45.2 | 44.4, 46.9, 47.0 |
| `live-heal.json` | Heal, s | 6.6, 4.5, 5.1 | 2.5, 3.5, 3.7 | 3.2, 3.7, 3.9 |
| | Confirm p99, ms | 299, 211, 238 | 112, 106, 113 | 119, 245, 156 |
| The same with half the gap, on three cores; side by side | Heal, s | | 4.8, 6.0 | 5.0, 4.7 |
| | CPU, s | | 22.8, 21.1 | 19.6, 17.5 |
| | Confirm p99, ms | | 639, 1,120 | 884, 1,796 |
| Four servers with a core each, 200,000 a side; side by side | Heal, s | | 3.3, 3.6, 3.0 | 2.1, 2.5, 2.7 |
| | CPU, s | | 12.2, 11.6, 12.0 | 11.8, 10.3, 10.8 |
| | Confirm p99, ms | | 128, 511, 124 | 142, 79, 109 |

**The evidence is mixed.** With the larger gap and a core each, every run with the interval healed sooner than every run without. With the smaller
gap it gained nothing, and confirmations were slower. I had first credited it with 6.8 to 4.6 s, from single runs with other commits in between.
It should gain most in long heals, which were not measured apart. A fill of 20 servers did not get more expensive: 39 bytes an event with it, 41 without.

## Smaller steps

| Step | Effect by itself |
|---|---|
| No second loop iteration after an import; no stack trace for a refused send; exact response buffers; pages' events expire after 250 ms | Together 7% fewer system calls, and CPU within the noise (43.8 to 42.9 s). At 2,500 sends a second, promotion fell from about 0.6 to 0.5 MB a young collection |
| The `/sync` interval also holds events that are read in the same poll as the request | Not measured. Its first version overflowed, so that a user's first long poll never returned, and I pushed it although three tests had failed |
| Rendered chunks' bytes live in a ring | While a client reads a gap, promotion fell from about 0.7 MB a young collection to under 0.1 MB in most. Confirm p99 did not improve (131 and 197 ms) |
| Not adopted: an origin releases its own events at most every 12 ms | At 2,500 sends a second, 5% less CPU, and confirm p99 45 against 71 ms. It would also delay relaying, which gives a fill's events more parents |

## What a send waits for in a heal

From logging every send over 70 ms, on four servers with a core each, at an interval of 30 ms:

| Cause | Wait, ms |
|---|---|
| One full collection on each server | 105–130 |
| The next poll of the sockets, which follows the interval and the import slice in progress | 40–60; the interval is now 20 ms |
| The commit, whose result waits for another slice. Writing the gap itself takes 15–25 ms at most | 20–75 |
| The shared disk, on all servers at once | 60–100 |

I first blamed the collection alone, but p99 was still 143 ms with a heap of 500 MB. Pausing the import during each commit was not built:
I estimate that it costs 2 to 4% of the heal time. **The limit of 100 ms is still missed.**

## Capacity

Two pinned servers, windows of 10 s. This host cannot show the latency limits, and the versions do not differ beyond its noise.

| Sends a second on each server | Confirm p99, ms: fd25c4d; fc2a521 | Delivery p99, ms | CPU of both, s |
|---|---|---|---|
| 1,500 | 50, 38, 38; 56, 40, 73 | 90, 70, 77; 93, 63, 108 | 17.1–17.3; 16.8–17.2 |
| 2,000 | 79, 103, 68; 75, 53, 56 | 124, 165, 117; 118, 84, 85 | 17.8–18.0; 17.2–17.7 |

Two things bound it. A send and an import cost about 280 µs together even in large batches, spread over HTTP, the transaction look-up, signing, storing and the
socket; 5,000 a second need well under 200. And each event promotes about 1 KB, I believe through the caches of rows, packs and open segments, so a full
collection of about 100 ms comes every 12 to 25 s. With its backlog, that alone delays about 1% of the sends.

## Clients after the hour's backlog

On the slowest hosts of that run, the servers were back at their live load after about 30 s, while the runner stayed at 80 to 180% of a core for 80 s,
with 11 GB resident. In a benchmark of its `EventTable` with 4,000,000 new events under ZGC, 57% of the CPU was the collector's. With rows in primitive
arrays it takes 23 CPU-seconds instead of 61, and 0.5 GB instead of 1.1. The backlog was not run again for this entry.

## Slack in a heal, and deferred reads

Variants alternated in the same processes, three times for 2 to 2.5 s each, at 410 events a second and a load average of 35 to 60. Figures are the median
`schedstat` time of the loop, commit and collector threads, in µs an event. The rooms are those of `live.json`, or its busy ones. The last row forces the state of a saturated catch-up.

| Variant | 8 servers; delivery p99, ms | 20 servers; delivery p99, ms | One server that only receives, from one origin |
|---|---|---|---|
| Responses every 10 ms (**kept**) | 661; 22 | 686; 149 | 302 |
| Every 16 ms (8 servers) or 24 ms | 628; 24 | 623; 69 | 294 |
| and connections of the last hop are read only then | 558; 49 | 560; 74 | 269 |
| Polls every 20 ms, sends every 100 ms, responses every 128 ms (**chosen for a heal**, with 170 ms) | | 291; 414 | 113 |

Deferred reads (a714cc7, without its wiring) put those connections into a second epoll instance, so that clients and relays do not wait. I expected
a third and got a tenth, for 200 lines. With 8 servers every connection counted as a last hop, so the delays added up. The longer response interval was dropped too:
`heal-150` already has a delivery p99 of 46 ms. **At normal load the aim of 450 µs is missed.** On 8 servers at a load average of 60 to 95,
9055715 took 1,026 and 916 µs, and 42af074 took 1,012 and 946. Fair scheduling and transaction tags each show as 1 to 2% of a profile.

The send interval saves what a poll interval cannot: TLS records, system calls, and packs with their signatures. Starvation now has its full
effect at a wait share of 55%, which is that of two busy servers on a core; the poll interval alone added only 18 ms there. With 8 servers on 4 cores, 1,200 events
a second and 60,000 a side, one run without the slack and one with it gave: heal 2.1 and 1.6 s, CPU 8.3 and 6.3 s, confirm p99 139 and 122 ms.
Delivery p99 in the 5 s after the heal rose from 90 to 280 ms.
