# Batches of live events

**Problem.** A live event cost 620 to 750 µs, for a target of 300, and live traffic took half of a server's CPU time in a heal of 400 servers.
The profile is flat: each event pays for a wake-up with cold caches, a TLS record, a pack and part of a `/sync` response. The delivery limit has since risen from 50 to 250 ms, which permits the batches that [batching.md](batching.md) had to reject.

**Decision.** An event waits once, for up to 100 ms, where its path turns down the tree, and a busy server reads its peers every 20 ms ([rule](../docs/internals/live.md#batches)).

## Result

Ten real servers on an idle machine with 32 AMD EPYC threads; three alternating runs, each with a new seed. The second commit has other changes too.

```sh
scripts/measure-live-cpu.py "$(./weft build)" scenarios/capacity/live.json 2 --no-checker --seed N
```

| Commit | µs an event, mean of the servers | Busiest server | Delivery p50; p99, ms | Confirm p99, ms |
|---|---|---|---|---|
| `99288277` | 640, 623, 623 | 681, 723, 687 | 18; 31–33 | 7–8 |
| `6fc798e6` | **365, 354, 374** | 408, 408, 447 | 95–98; 182–183 | 10 |

**The target of 300 is missed.** A server of this scenario confirms 41 sends a second, eight times as many as in `federation`. They take about a third of the profile: HTTP, the signature, a disk sync and the transaction tags for two peers.
Verifying signatures takes 7%, `/sync` 8%, the rest of the import 13%, and peers' sockets with TLS 10%.

## Each change by itself

These ran on four busy cores, where `99288277` took 798 µs. Variants of one table alternated every 2 s within a run; figures are medians of five or six windows.

| With the batches in the tree and those of `/sync` | µs | Context switches a second |
|---|---|---|
| No poll interval | 538 | 614 |
| Peers and timers every 20 ms | 459 | 421 |
| The same, and a client's wake-up also polls the peers after 10 ms (**chosen**) | 440 | 410 |
| Every 40 ms | 431 | 410 |
| Clients too, every 20 ms | 384 | 288 |

Delaying clients gains 13%, but limits a sequential sender such as a bridge to 50 messages a second, and adds 10 ms to a typical confirmation. In a second run, timers that end the wait cost 463 µs against 453, and polling the peers at every wake-up 438, both within the noise.

## Where an event waits

| Option | Verdict |
|---|---|
| A tick of 50 ms at every hop | Each of up to six hops pays it: a simulated p99 of 241 ms among 100 servers, in an earlier prototype |
| Batches only to leaves, with a fan-out of 32 | That prototype: 266 µs on a leaf and 544 on a relay, with 5 sends a second. A relay would send a gap to 32 children, which takes seconds on 300 Mbit/s. With four children, a quarter of the servers are relays and get no batches |
| Only origins batch, at the same moments | Not built: relays gain only if all clocks agree |
| Where the path turns down (**chosen**) | Every server gets batches from its parent, also between sites, at any fan-out. Only a subtree's own events arrive singly. It needs no new message, and an older server in the tree merely passes events on at once |

In a simulation of 96 servers at 500 messages a second, frames for each event fell from 55 to 24, bytes for each crossing between sites from 482 to 355, and p99 rose from 8 to 101 ms. That run includes the [turns of announcements](room-updates.md).

**The trigger is the rate of appends.** CPU time would switch the batches off as soon as they work. It replaces the utilization that used to lengthen the interval of `/sync` responses.
The intervals for a starved core and for a catch-up stay, because nothing here measured their removal.

## One ranking or one for each room

Rooms with one ranking share their edges, and so TLS records. But a hostile or slow top server would then carry all rooms of its site, and members of earlier releases, which rank by room, could form cycles with newer ones.
With the batches it gains nothing: `live.json` took 460 µs with a ranking for each room, 501 with four rankings and 477 with one (one run each, on four busy cores, without the start cache). **Each room keeps its ranking, and a server its four children.**

`ci/hostile`, with 14 real servers on those cores, healed in 7.5, 9.1 and 1.0 s, and in 7.3 s at `99288277`. The checker ran in all but the third, and found no violation. Delivery p99 before the cut was 7.3, 11.6 and 4.3 s against 2.6 s, but a compiler
shared the cores in all but the third run, so that comparison needs an idle machine. The effect of the batches alone on thin links was not measured.

## The last delay on a path

Among 400 servers the delivery p99 was 304 ms, for a guard of 250, and 182 among ten. An event pays up to 20 ms at each of eight hops and up to 100 for its batch. **It then waited up to 70 ms more for a response,** however old it was:
the least time between two responses was 10 ms plus three poll intervals, and the batches had raised that interval to 20 ms. It now omits the batches' interval, and the age at which an event ends the wait is 180 ms instead of 150.

A model of one leaf with twelve rooms, 400 events a second, uniform delays and no pauses:

| Least interval; age limit, ms | Up to 4 hops: p50; p99, ms | Up to 8 hops | Responses a second at 8 |
|---|---|---|---|
| 70; 150 | 119; 210 | 159; 251 | 14 |
| 10; 150 | 103; 160 | 128; 204 | 27 |
| 10; 190 | 124; 184 | 138; 204 | 20 |
| 10; 210 | 141; 199 | 149; 213 | 15 |

The real p99 was 50 ms above the model's, probably from collections on the way. So the guard may still be missed narrowly.
My first choice was 200 ms. With it, `live.json` on four busy cores had a p99 of 220 ms instead of 186, for 458 µs an event instead of 463 (one run each). That left too little for a slow response. The present limit was not measured.

## What separates it from 200 µs

The floor is about 100 µs. A profile of `live.json`, in percent: own sends with their HTTP 18, commits and their responses 14, the import 12, signatures 8, `/sync` 7, peers' sockets and TLS 8, `epoll` 5, building packs 6, timers 4, the compiler 5, collections 3.
Across those, C1's interface calls and allocation of lambdas take 8%. Two steps would each gain about 14%, and both were rejected again: polling clients every 20 ms, which every request would pay for, and C2 for all methods, which takes 35 MiB.

## A side effect

Two busy servers add up to 40 ms to a ping, and 20 ms count as a queue on a short path. The simulator has no poll interval, so no test showed it. A busy server now subtracts the mean delay.
