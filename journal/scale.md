# What broke with more servers and slower links

Figures are from real servers on 8-core virtual machines unless marked as simulated. Most are single runs, and several changes usually lie
between two of them, so a difference is not the gain of one change. [performance.md](../docs/performance.md) has the present figures.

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
| 400 servers, bytes | The large room crossed once, 10 MB each way, but 5,600 connections opened across the cut: 1.7 times the permitted bytes | Working lazy links stay after a heal. 1.3 times with a shorter split. **Open** |
| 400 servers, the hour's backlog | The median server took 27 s and two took 72 and 77 s, a P4 violation. They held several sources for each room and received twice the bytes | An overtaken stream stays closed ([congestion.md](congestion.md)). One more run: median 24.6 s, slowest 55.6 s. The target of 30 s is **open** |
| 150 servers, satellite, no site labels | About two copies crossed the link in all three runs, 1.7 times the permitted bytes, and delivery within a side had a p99 of 13 s. An earlier commit healed in 18.6 s | With the link emulator on one machine, the same file sent one copy, and so did two simulated runs. Some servers finished sooner than the link allows, so the shaping between the machines is suspect. **Repeat it there** |
| 150 servers, satellite | 20.2 to 22.7 s with 12 servers on 8 cores, against 18.3 s earlier with a core each. In a rehearsal only 1.4 MB arrived from 7 to 11 s, right after slow start | **Open**: the layout and the commit both changed |
| 1,000 servers, two a core | **No heal.** See below | **Open** |

Runs during the work, not listed above: `heal-150` 7.3 and 7.7 s (the first with a profiler), `heal-radio` 55.8 s, `eight-sites` with 112 servers
10.6, 17.7 and 17.9 s, and `power-loss` with 49 servers 8.0 s. A first `headroom` rehearsal with 56 servers had one relay at 126 s.

## Live traffic costs 45 times a gap's event

A server in `federation` handles its 400 events a second one at a time: a TLS record in and up to five out (16% of the CPU), a signature (7%),
a commit (13%), a pass over the room's links (10%) and a `/sync` response (about 18%). Nothing dominates, and the virtual machines' system calls
are slow. The cost falls as batches form: 440 µs an event at 750 a second on half a core, and 125 µs at 4,000 a second in one room. So the
server is not near overload, but the heal starts with half a core. My first guess, that `headroom` could not carry its load at all, was wrong
for that reason.

## Why `headroom` did not heal

One run, at `46ace60`, which precedes the change to overtaken streams. Set-up took 69 s, and both sides took their 2,000,000 events at 5,000 a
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

Even without it the target is out of reach at today's cost: 2,000,000 events at 20 µs are 40 CPU-seconds, and half a core minus live traffic
leaves under 15 in a minute. Next: let a server with unfinished imports refuse grafts, serve a late subscriber from stored packs, and cut the cost of live events.

## Measuring at this size

| Problem | What was done |
|---|---|
| Every runner received all awaited events from host 0 as a heal began, over the shaped link. For `heal-radio` I estimate 2 MB, or 9 s of the link | `--dedicated-coordinator`, and zstd. `eight-sites` has no ninth site for the coordinator, so its figures still include that traffic |
| One virtual machine with 46% steal time made `federation` 24.6 s, where 395 servers needed at most 11 | The report has `host_steal_percent`. A 3 s CPU test before a run did not predict it: that run still had a host at 36% |
| The shaper between machines has one queue for each machine. With several senders, 46 MB crossed 10 Mbit/s each way in 14 s | Those runs are marked as not valid. Check `cut_bytes` against the rate |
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
