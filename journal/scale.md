# What broke with more servers and slower links

Figures are from real servers on 8-core virtual machines unless marked as simulated. Most are single runs, and several changes usually lie
between two of them, so a difference is not the gain of one change. [measurements.md](measurements.md) has later figures.

## Two measured commits

Between them lie a leaner import ([cold-ingest.md](cold-ingest.md)), stream credit ([flow-control.md](flow-control.md)), the poll interval ([batching.md](batching.md)) and
faster reconnection ([reconnection.md](reconnection.md)). The two series ran on different machines and did not alternate, and those gains were not separated at this size.

| Figure | `84a018f` | `d1e4872` |
|---|---|---|
| `heal-pair`, s | 2.4, 2.7, 2.3 | 1.7, 1.5, 1.6 |
| `heal-150`, s | 6.1, 5.8, 6.1 | 3.6, 3.9, 3.9 |
| Its median server's CPU, s | 3.9–4.0 | 2.4–2.5 |
| Its clients have the gap, s | 6.6–7.4 | 7.3–7.4 |
| Its confirm p99 in the heal, ms | 202–270 | 124–135 |
| Its delivery p50 and p99 in the heal, s | 0.5; 3.0–4.4 | **1.2–1.7; 4.5–4.9** |
| `heal-150-no-sites`, s | 5.4, 5.7, 6.0 | 4.2, 3.5, 3.8 |
| `heal-satellite`, s; the older runs had 12 servers on 8 cores | 22.7, 22.4, 20.2 | 16.6, 15.2, 15.6 |
| `federation-50`, `-100`, `-200`, s; the older runs had up to 34% steal | 7.3, 11.1, 10.0 | 2.9, 4.1, 6.6 |
| `federation`, s; share of permitted bytes; peak MiB | 12.2; 1.06; 255 | 6.5; 0.94; **261** |

Servers converge sooner, but the clients of `heal-150` do not, and its live delivery in the heal became slower. A client's live messages follow the gap, and reading the
gap yields to the import, so I suspect that the client's read now sets both figures. That was not profiled. `backlog`, `eight-sites`, `power-loss`, `heal-radio` and the larger
gaps of `heal-pair` were not repeated on these machines, for lack of machine time.

## By size

| Where | What broke | What was done |
|---|---|---|
| 150 servers, baseline | Each server pulled its own copy: 3.7 GB over the cut | One tree for each room ([spanning-tree.md](spanning-tree.md)) |
| 150 servers, one core each | Clients that read the gap took the core from the import | Bulk `/sync` yields to an import ([gap-delivery.md](gap-delivery.md)) |
| 20 servers, satellite | One direction ended seconds after the other | A server subscribes before it serves. 19.4 s became 15.0, 16.5 and 19.8 s, so the gain is uncertain |
| 150 servers, 500 kbit/s, simulated | Probes, heartbeats and handshakes of 75 servers shared the link with the gap | Upkeep over a long round trip shrinks as the federation grows: 158 s became 72 s |
| 150 servers, 200 kbit/s, simulated; 150 servers on 32 cores | No heal; 6 to 23 times the permitted bytes. Timers took slowness for failure | [congestion.md](congestion.md) |
| 150 servers, 2 Mbit/s | Set-up took 518 s | 100 s since those changes and the dedicated coordinator (below). Which of them did it is not known |
| 49 servers, 11 large gaps at once | Each room got a fraction of the core and looked stalled, so servers grafted: 30.0 s, 5.7 times the permitted bytes | 22.7 s and 1.9 times after the first congestion change. Rooms' rates now count together |
| 400 servers, live traffic | 409 events a second took 51% of a core, 1,200 µs an event. One syncing client was about 30% of that, and gzip of its small responses 5% | Paced responses, zstd and fewer tree updates: 41%, and 900 to 1,000 µs. **Open**: see below |
| 400 servers, latency | A full collection of 155 ms once a minute, and 2.4 in the first 10 s of a heal. Heaps grew to 163 MB | Smaller caches: heaps up to 137 MB. **Open**: the collections remain |
| 400 servers, heal | 19.2 s in one run: on one side, 15% of the CPU looked parents' IDs up in RocksDB, and imports fell to 7,000 events a second. Pairs had not shown it | The ID tables of the last 390,000 events stay in the heap |
| 400 servers, bytes | The large room crossed once, 10 MB each way, but 5,600 connections opened across the cut: 1.7 times the permitted bytes | Working lazy links stay after a heal, and servers announce less often: 0.94 times |
| 400 servers, the hour's backlog | The median server took 27 s and two took 72 and 77 s, a P4 violation. They held several sources for each room and received twice the bytes | An overtaken stream stays closed ([congestion.md](congestion.md)). One more run: median 24.6 s, slowest 55.6 s. The target of 30 s is **open** |
| 150 servers, satellite, no site labels | About two copies crossed the cut in three runs, faster than the link allows | The measurement was wrong: see [below](#measuring-at-this-size). With sides that match the shaper, 14.5 s and 0.75 of the permitted bytes |
| 150 servers, satellite | 20.2 to 22.7 s with 12 servers on 8 cores | 15.2 to 16.6 s with a core each. The layout and the commit both changed |
| 50 to 400 servers, a cut between sites | Delivery p99 in the split's first 5 s is 2.7 to 7.9 s in `federation` and its smaller variants, and 29 ms in `heal-150` | **Open**, and not diagnosed. They have eight sites, so a path within a side may cross the cut |
| 1,000 servers, two a core | **No heal in 300 s.** See below | Imports no longer collapse. The lack of CPU is **open** |

Runs during the work, not listed above: `heal-150` 7.3 and 7.7 s (the first with a profiler), `heal-radio` 55.8 s, `eight-sites` with 112 servers
10.6, 17.7 and 17.9 s, and `power-loss` with 49 servers 8.0 s. With the link emulator on 32 cores, `heal-radio` took 45.8, 47.4 and 48.9 s at `cc04e5b`, and `heal-satellite-no-sites` 26.0 s at `fd7457d`.
A first `headroom` rehearsal with 56 servers had one relay at 126 s.

## Live traffic costs 45 times a gap's event

A server in `federation` handles its 400 events a second one at a time: a TLS record in and up to five out (16% of the CPU), a signature (7%),
a commit (13%), a pass over the room's links (10%) and a `/sync` response (about 18%). Nothing dominates, and the virtual machines' system calls
are slow. The cost falls as batches form: 440 µs an event at 750 a second on half a core, and 125 µs at 4,000 a second in one room. So the
server is not near overload, but the heal starts with half a core. My first guess, that `headroom` could not carry its load at all, was wrong
for that reason.

## Why `headroom` does not heal in time

### First run: feedback between grafts

At `46ace60`, which precedes the change to overtaken streams. Set-up took 69 s, and both sides took their 2,000,000 events at 5,000 a
second. I stopped it 189 s after the heal, to save machine time. Samples cover 385 of the room's 400 servers.

| | 5th percentile | Median | 95th percentile |
|---|---|---|---|
| Events imported, of over 2,000,000 | 309,000 | 655,000 | 1,425,000 |
| Bytes received an event; one copy is about 50 | 96 | 219 | 907 |
| CPU seconds | 83 | 100 | 130 |

Servers grafted 30,400 times in the heal, and restarted streams 57,100 times. In a profile of three busy servers, 31% of the CPU built packs for
peers and 8% answered their heads, against 17% for importing. A peer that subscribes in the middle of a gap cannot be sent the stored packs, and
each new pack reads events from segments that have left the cache (34% of the CPU, partly within those shares). Serving grafts slows the relay, which causes more
grafts. A rehearsal with 56 servers and 500,000 events a side took about 45 s, at 50 µs an event, and did not show this feedback.

### Second run: too little CPU

At `d1e4872`, with fills at 8,000 events a second, which the servers sustained. Set-up took 84 s. The 600 servers outside the large room converged within 9.5 s. Of the
room's 400, the first converged after 102 s, the median after 287 s, and 131 had not at the timeout of 300 s. Medians of the room's servers, live events included:

| 189 s after the heal | First run | Second run |
|---|---|---|
| Events imported; 5th to 95th percentile | 655,000; 309,000 to 1,425,000 | 1,587,000; 1,315,000 to 2,170,000 |
| Bytes received an event; 95th percentile | 219; 907 | 92; 117 |
| CPU seconds | 100 | 93 |
| Peak MiB of any server during the run | 460 | 371 |

The import no longer collapses: it runs at a steady 7,000 events a second. In 300 s the median server of the room used 150 CPU-seconds, and one outside it 97, on live traffic
alone. So the gap got roughly 53 CPU-seconds, 26 µs an event, and a sixth of a core. The median machine was 91% busy; its load generator took half a core and its tunnel 0.4.
A heal in 60 s needs 33,000 events a second, which at `heal-150`'s 12 µs is 40% of a core. That is nearly all that a server has here, so live events would have to become almost free, or wait.
I had expected the poll interval to halve their cost on a starved core. Before the cut an event cost 422 µs, against 444 in the first run.

6.5 GB crossed the cut, 3.6 times the permitted bytes. The run does not tell the gap's copies from the 3,000,000 live events of those 300 s. No profile was taken, and grafts were not counted. Only the first run had debug logging.

## Measuring at this size

| Problem | What was done |
|---|---|
| Every runner received all awaited events from host 0 as a heal began, over the shaped link. For `heal-radio` I estimate 2 MB, or 9 s of the link | `--dedicated-coordinator`, and zstd. `eight-sites` has no ninth site for the coordinator, so its figures still include that traffic |
| One virtual machine with 46% steal time made `federation` 24.6 s, where 395 servers needed at most 11 | The report has `host_steal_percent`. A 3 s CPU test before a run did not predict it: that run still had a host at 36% |
| 46 MB crossed a link of 10 Mbit/s each way in 14 s. I blamed the shaper's queue for each machine | Wrong. `heal-satellite-no-sites` interleaves its sites, while hosts take contiguous blocks of servers. In the fastest run servers 0–74 converged by 11.8 s and 75–149 at 13.5 to 14 s, so the shaper lay between those halves. The sides are now contiguous. Under the baseline's 75 senders a side, the shaper passed 98.9 MB of a possible 100.4 |
| The network between the machines has an MTU of 60,000, which would shorten slow start and thin out the loss | Routes across the slow link have an MTU of 1,500. Whether the earlier satellite runs had that is not recorded |
| A copied ahead-of-time cache is ignored, with only a line in the log, if the jars' modification times change | The times are restored on each machine, and a start with `-XX:AOTMode=on` checks the method |
| A profiler adds about 30 MiB | It is attached for a few seconds only, and never in a reported run |
| The checker took 13 minutes on host 0 while 57 hosts idled | Each host checks its own record: about a minute ([checker.md](checker.md)) |
| SIGKILL keeps the page cache and resets connections. Cutting a machine's power also kills its runner and the record of sends | `power_loss` shuts down one server's file system. `interop/durability.py` covers whole machines |
| A fill ended after 5,000,000 sends, on one unconfirmed message. Probably a removed user's send was retried after an idle connection closed, then refused; the record was lost | The observer resends such a message |

## At 10,000 servers

This is reasoning, not measurement.

- Connections follow room membership: a median of 220 a server at 400 servers, and 991 on a seed at 1,000. Seeds would need thousands, and every heal
  would open tens of thousands across the cut. Rooms would have to share one overlay.
- Probes are budgeted for each server, but a site shares one link. A site should elect one prober.
- Every event cites all tips, so cost grows with the number of concurrent senders. A room would also reach the limits of 7,000 heads and of 8,192
  members in a `Presence`.
- The audit, at 6 s a member, would take 17 hours for one round.
- The slowest server sets the heal time, and among 10,000 one is always starved of CPU. Its subtree must route around it without the feedback above.
