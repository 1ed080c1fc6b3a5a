# Judging heals, and generating networks

## Problem

Real heals of 111 s and 163 s raised no violation, because the runner's bound took the slowest link. 95% of the random seeds had
at most six servers, and nine mechanisms could each be switched off with all 300 seeds passing.

## The floor

Each missing event is routed along a maximum spanning tree from its holders, over the room's honest members, and the busiest direction
of a link gives the floor. The tree is built over servers, not sites, so one rule covers one-pair heals, hostile relays, NAT and rooms that
have no member at a transit site. A maximum flow would be lower where two links can share a gap, but P4 promises only the widest path.

An await used to be exempt from the bound if it ended within 5 s of its step. Deleting the exemption alone would fail any file that waits
70 s after a heal. So the runner now polls during such waits.

## The simulator's cost

All figures are from a shared 32-core machine. At 9055715, `unequal-links` and `hostile-satellite` had not finished after 400 s.

| Change | Result |
|---|---|
| Join 16 messages of a fill into one event, shorten the waits and the timeout, and use the parallel collector (not measured apart) | 91 s and 169 s. Both time out, as on real servers. `hostile-satellite` uses 15 times the permitted bytes in 61 s |
| Add half as many bodies again to a joined event | Joining alone had made the gap about a third too small, since an event's other fields take about half a body |
| Cache signature results across simulated servers | Verification fell from 21 to 58% of the profile to about 1% |
| Fork floods only among at most 32 servers; shorter fills under attack | One network of 142 servers with a fork flood had not finished in 10 minutes |

37 networks without NAT then took 17.8 CPU-seconds on average, with a median of 10.9 and a maximum of 94. Before the new fetch scheduler, 29 of them
missed the target, 7 broke P4, 12 the byte guard and 26 the delivery guard. The profile is flat: zstd has 14%, passes over links 26%, and set-up 23%.

Scaling the links down with the gap was the other option. It was rejected because handshakes and heartbeats do not scale. Joining has its own
bias: a gap has 32 times fewer events, so thresholds that count events see a smaller gap. Replay a doubtful seed without `--join-bodies`.

The first generator allowed 3,000,000 deliveries a fill. Most floors were then under 2 s, and the target's 10 s hid a wrong path. It now allows 8,000,000.

## TCP

The plan was to replace the simulated window rule by a model of BBR. Measurement made that unnecessary: on three links, the last of one or four
transfers ended within 12% of the kernel's time (`docs/internals/simulator.md`). Single shares differ by up to a factor of two, in either direction.
A bulk transfer beside hundreds of small flows was not compared.

## A sweep before release 0.5.0

`./weft scenario sweep --seeds 810001-811000 --threads 3` ran at 50357cd8 for 93 minutes, at `nice 10` on a machine with a load of 30 to 120.
It was stopped after 144 networks, which took 72 CPU-seconds on average. They are the seeds 810001 to 810144.
None broke P4. 11 missed the heal target, 10 the byte guard and 74 the delivery guard. The earlier rate of 9 in 1,000 would give no break in about a quarter of such samples.

A second sweep, from the seed 810145, ran at 7320c3be for 108 minutes at idle priority, and was stopped after 370 networks. None broke P4. 40 missed the heal target, 23 the byte guard and 205 the delivery guard. It preceded the changes to packs and to the directory.

The remaining 486, from the seed 810515, ran at 0aa6b867. 40 missed the heal target, 31 the byte guard and 261 the delivery guard. The sweep reported one break of P4, for the seed 810968.
That is its fixed timeout of 90 s: the gap needs 135 s on its link. With a timeout of 400 s, at 8ec6a34b, it healed in 150 s, for a bound of 213.

`scenarios/camps.json` with the seeds 4701 to 4703 and `--fill-rate 4000` healed in 126, 121 and 124 s in the simulator, for bounds of 119, 121 and 112 s, so two broke P4.
In those two, duplicates are under 1% of the slowest uplink. The gap has about half of it, and headers, acknowledgements, live events and control messages have most of the rest.

Of the ten networks of `--camps --seeds 430-452 --with nat`, 430, 431, 442 and 451 broke P4. In 430, relayed connections take 31% of a full uplink of 60 kbit/s, and the gap 4%. The other three were not traced.

## Field networks and the gate

Five kinds of networks had each broken a target when they were tried by hand, so they became generators. `./weft scenario gate` runs the seeds 1 to 21, one run each.
For 0.5.0, the generators were compiled into that release. The other column is from the day on which they were added.

| Kind | Heal in 0.5.0, s | 0.6.0 | 10 s + 1.25 × the flow floor |
|---|---|---|---|
| `mesh` | 11; 8; 10 | 13; 8; 8 | 12; 16; 11 |
| `camps` | 53; 98; 14 | 59; 98; 16 | 48; 91; 24 |
| `line` | 33; 20; not printed | 37; 25; 29 | 25; 23; 24 |
| `contacts` | 10; 19; 39 | 13; 21; 37 | 30; 30; 40 |
| `failures` | 27; 36; 30 | 28; 41; 30 | 33; 33; 31 |
| `attack` | 31; 24; 45 | 35; 29; 25 | 14; 23; 17 |
| `many_rooms` | over 150; 110; 42 | 2; 3; 4 | 10 |
| Break P4; miss that target | 2; 11 | 0; 10 | 0; at most 2 |

**The gate fails.** Only `many_rooms` has improved ([late-on-full-links](late-on-full-links.md)), and most others are a few seconds slower. Single runs vary that much: between commits of that day, the first `line` took 37 and 46 s, the first `camps` 48 and 59 s, and the first `attack` 27 and 35 s.

The worst case left is `attack` with the seed 5, whose link is 70% idle. In the attacked room, no honest server of one site subscribes across the link for 31 s, and the gap then takes 3 s.
Until then they repeat fetches from two hostile members of their own site, which announce events that they do not deliver. The misses of `line`, `camps` and `failures` are not traced.
