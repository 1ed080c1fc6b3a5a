# What broke with more servers and slower links

| Where | What broke | What was done |
|---|---|---|
| 150 servers, baseline | Each server pulled its own copy: 3.7 GB over the cut | One tree for each room ([spanning-tree.md](spanning-tree.md)) |
| 150 servers, one core each | Clients that read the gap took the core from the import | Bulk `/sync` pauses during an import |
| 20 servers, satellite | One direction ended seconds after the other | A server subscribes before it serves. 19.4 s became 15.0, 16.5 and 19.8 s, so the gain is uncertain |
| 150 servers, 500 kbit/s, simulated | Probes, heartbeats and handshakes of 75 servers shared the link with the gap | Upkeep over a long round trip shrinks as the federation grows: 158 s became 80 s, and 72 s with one stream for a long transfer |
| 150 servers, 200 kbit/s, simulated | The room does not heal in 300 s. About 600 connections each send 10 KB of heads and time out | **Open.** See below |
| 150 servers, 2 Mbit/s | Set-up took 518 s, most of it in convergence after the joins | **Open**, not profiled |
| 150 servers on 32 cores | 6 to 23 times the permitted bytes crossed the cut | **Open.** Probably a relay that waits for a core looks stalled, and its children graft others. Averaging progress over 6 s should stop that, but would slow the recovery from a paused relay |
| 400 servers | 330 MiB, 2.4 times the permitted bytes, and confirm p99 of 144 ms, in one run with a profiler attached | **Open.** The checker took 13 minutes, which left no second run |

Simulated runs with 20 to 40 servers did not show the herd on slow links. It grows with the size of a side, and the connections
that can graft with its square, so slow links must be tested at full size.

Two more changes were tried at 200 kbit/s, and dropped. Making the servers of a large room take turns to bridge changed nothing by itself.
Also spreading their grafts on absent members healed one seed of two, in 224 s, but took `radio-40` at a tenth of its size from 143 to 276 s.
Timers do not seem enough. Next: let only the top server of a site open connections over a congested link, and send heads as a difference.

## At 10,000 servers

This is reasoning, not measurement. Probes are budgeted for each server, but a site shares one link, so they would fill
any slow link first. A site should elect one prober. A room would reach the limits of 7,000 heads and 8,192 members in a
`Presence`. The audit, at 6 s a member, would take 17 hours for one round.
