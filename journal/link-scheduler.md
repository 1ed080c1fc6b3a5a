# Scheduling a link

## Problem

`camps` healed in 147 s simulated and 241 s on real servers, for a flow floor of 62 to 71 s. At 16 kbit/s a gap of 80 s had not healed after 300 s. The simulator's new accounting showed what the links carried:

| Share of the direction | `camps`, uplink of 64 kbit/s | 16 kbit/s, 6 + 6 servers |
|---|---|---|
| First copies of the gap | 38% | 10% |
| Duplicates and abandoned packs | 20% | 17% |
| Live events | 6% | 1% |
| Control frames | 8% | 20% |
| Headers and acknowledgements | 23% | 43% |
| Handshakes and dials | 2% | 11% |
| Mean queue | 1.5 s | 6.2 s |

The camps' downlinks were idle for 35 to 95% of the heal.

### Why real servers were slower

Sockets were sampled every 5 s. The real uplinks carried 1.4 to 1.9 times the simulated bytes.

- Real connections start with the installer's window of 512 packets, and simulated ones with 10. About half of the bytes that the three most loaded camps sent were retransmissions.
- Those camps used 2.3 to 3.5 connections for each pair of servers. Each replacement repeats the handshake, the subscriptions and the unfinished packs.
- Linux acknowledged nearly every packet, and the simulator every second full one.
- A simulated scenario has no transaction tags and no server log. In a later run a camp's server sent 4 to 37 kB of tags, in 60 to 380 frames, and up to 53 kB of its log in the first 100 s.
- The real gap is 10 to 15% larger.

The shares of these causes were not separated.

## Options

| Design | Verdict |
|---|---|
| A coordinator leases a site's credit | Not built. It needs an election, leases and a fallback, and knows nothing of an uplink that several sites share |
| Only senders keep a window | Not built. A hub's 16 servers would each have about a packet, and each receipt costs the uplink 85 bytes |
| The round trip as the signal | Not built. A full uplink would stop the downlink |
| The end at the smaller site keeps a window that follows the one-way delay | Built |

## Steps

Simulated, seed 1, one run each, in seconds. *Camp* has 16 + 2 servers, 768/96 kbit/s and a gap in 150 rooms (floor 41). *Narrow* is the network of `NarrowbandTest` (floor 81). *Fast* has 3 + 3 servers, 10 Mbit/s and 600 ms (floor 6).
Each row includes those above it. These networks were used for tuning.

| Step | Camp | Its rooms without a gap | Narrow | Fast |
|---|---|---|---|---|
| Before | 171 | 50 | over 300 | 11.5 |
| Grants from a delay window | 195 | 34 | over 300 | 15.3 |
| Paced grants, a start-up phase, TCP's round trip for large flows | 188 | 48 | | 10.0 |
| A batch interval of up to 5 s | 171 | 25 | 258 | |
| No responses to held frames; rarer heartbeats; a stream's first pack needs a grant too | 166 | 20 | 170 | |
| Late grants stay in the window while a queue stands; intervals of up to 15 s | 118 | 18 | 180 | |
| Unattributed delay does not throttle the downlink; intervals fall slowly; four grants a window | 100 | 22 | | 13.0 |

## Results

One run each, on a host whose cores were all busy, not alternated. The last column adds compressed control frames, short IDs and the changes to live delivery. Times are in seconds.

| Network | Before | Scheduler | A waiting stream is reported as a gap | With the other changes |
|---|---|---|---|---|
| `camps`, real servers (its `alert` rooms) | 241 (169) | 154 (45) | | 126 (42) |
| `NarrowbandTest`, seeds 1 to 8 (bound 130) | over 300 on seed 1 | | | 129, 116, 114, 117, 124, 136, 118, 187 |
| `sweep --camps`, seed 1 | 108 | 53 | | 46 |
| Seed 2 | 65 | 72 | 73 | 70 |
| Seed 3 | 2.1 | 1.7 | | 2.0 |
| Seed 4 | 24 | 29 | | 26 |
| Seed 5 | 61 | 44 | | 31 |
| Seed 6 | 12 | 19 | 18 | 18 |
| Seed 7 | 18 | 23 | 18 | 26 |
| Seed 8 | 174 | 138 | | |
| Seed 9 | 9.5 | 9.5 | | |
| Seed 10 | 27 | 43 | 33 | |
| Seed 11 | 87 | 142 | 112 | |

On the untuned seeds 21 to 28, heals of 56, 34, 28, 225, 28, over 300, 30 and 32 s became 63, 56, 32, 100, 24, 250, 29 and 22 s with all changes. Three of the eight miss P4, where two did before, and six miss the flow target, where five did.

Overloaded networks gain, and several others lose. One cause is known: a gap that waits for its turn looks stalled to the other servers of the receiving site, which fetch a second copy.
Seeds 6 and 11 also carry second copies through relays. The extra round trip of a receiver's grants and the small initial window were not measured separately.

## What failed

- **Unpaced grants.** A window that leaves as one burst measures its own queue. It stopped growing at 40% of a fast link.
- **Timing grants end to end on a lossy link.** At 2% loss nearly every grant waits behind a retransmission. TCP's own round trip is a second upper bound, and is current once eight packets are in flight.
- **Releasing late grants in every case.** That keeps a lossy link busy, but at a full drop-tail queue it adds new bytes to the retransmissions. The queue dropped 4.2 MB to carry 2 MB.
- **Adopting a lasting delay as foreign traffic, also after losses.** The full queue became the baseline, and windows grew to several times the link's capacity.
- **Dividing unattributed delay equally.** On real servers a downlink with 46 s of work took 179 s beside its full uplink. A replacement source stayed at 16 kB/s for four seconds beside a transfer in the other direction.
- **A proposal that needed a response.** It rode on a `Pong`, which then drew a `Pong`.
- **Intervals from 1 s.** They reached 10 Mbit/s links, where they only delay a failover.
- **A wrong guess:** that gaps were what overloaded 16 kbit/s. Control frames and their packets alone exceeded the link.

## A proxy that terminates TCP

Two servers healed 17.5 MB in 34.4 s through a proxy of 10 Mbit/s and 600 ms. The handshake measures only the path to the proxy, so a stream had the 384 KiB of credit that suit a LAN. With 3 MB it took 15.6 s.
Sizing the credit by steady pings changed nothing, because a busy connection is not pinged. A stream whose import has no input now pings, and the fastest pong sizes the credit: 17.5 s.

## A start beside a full reverse direction

`FailoverTest` showed a transfer that needed 3.6 s for its first 400 kB on 10 Mbit/s. Its receipts waited behind the other direction's gap, and the estimate from its bursts took that wait for a thin link.
The figures are simulated heal times of that test's seeds 1 to 3, in seconds.

| Variant | That case | Mean with a paused end | Mean undisturbed |
|---|---|---|---|
| Before | 14.6 | 14.1 | 10.1 |
| Never count the delay of the other direction | 14.4 | 14.1 | 10.1 |
| Grow fourfold while the round trip is doubled | 15.2 | 14.2 | 10.1 |
| **Count only the own direction's queue once the other is evidently full** | 12.6 | 13.7 | 10.3 |

## Another seed of camps

With seed 8817, `c93ed7f8` healed `camps` on real servers in 170 s, against a flow floor of 79 s and P4's bound of 120. Its `alert` rooms took 16 s. That is one run beside other work, without a run of an earlier build.
