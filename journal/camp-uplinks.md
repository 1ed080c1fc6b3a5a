# What else crossed a camp's uplink

## Problem

Real `camps` healed in 129, 142 and 192 s for a flow floor of 71 s, and 5 of 29 generated networks of camps broke P4.
Packet headers from the link emulator and a log of every frame showed these causes:

| Cause | Size |
|---|---|
| The server log took a replica for stalled while its writes waited for the gaps, and sent each of 12 substitutes a copy | 239 kB on an uplink with a gap of 499 kB |
| Live streams wrote into the sockets during a short cut. TCP sent that at once, ahead of small gaps, and the full queue dropped large packets for 30 s | 703 kB at one camp |
| A connection that opened into a queue measured 1,450 ms as its least round trip, for 660, so its samples showed an empty link | Windows of three times the link |
| Camps served other camps as parents, and as further links for a gap | Up to 40% of an uplink in generated networks |

## Real servers

`camps` with `--no-checker --concurrent-fills --max-wait 5`, one run for each row, on a host that was 74 to 99% busy. Rows are cumulative, and runs of one build differ by 60 s, so the bytes say more than the times.

| Step | Heal, s (`alert` rooms) | Its own effect |
|---|---|---|
| Before | 129 (56), 142 (53), 192 (33) | |
| The rules for camps below; one round trip and one uplink queue for each link; slower growth of the downlink | 170 (76) | The downlink of 1 Mbit/s dropped 374 kB, against 952 and 1,843. The server log took the time |
| Live events without a response wait for grants | 163 (38) | The uplink of 96 kbit/s dropped 191 kB, against 1,007 |
| The server log keeps its replicas | 139 (63) | 38 kB of it on the thinnest uplink, against 148 and 239 |
| No delay before that wait on an uplink; rarer announcements; background frames after 30 s; no idle exchange of parents in a heal | 137 (37) | That uplink's announcements: 18 kB, against 30. Its links: 156, against 246 |
| Grants for a downlink go to idle connections first | 124 (44) | Selective acknowledgements on two uplinks: 83 and 9 kB, against 111 and 32 |

| Seed | Flow floor | Before | After |
|---|---|---|---|
| 8817 | 78 | 153 (16), on another day | 152 (23), 150 (14) |
| 9101 | 113 | 167 (43) | 167 (20) |
| 5150 | 84 | 257 (35) | 173 (28) |

**The targets of 105 s and 20 s are missed, and so is P4.** The rules shorten the worst runs, and leave the steady cost. The run of seed 5150 was not traced. On seed 8817 the slowest uplink is full for 150 s with 1,702 kB:
1,045 of packs, live events included, 253 of acknowledgements, 134 of headers and 270 of control messages, TLS and handshakes. No single part of the last is over 4%.
On seed 9101 a downlink with 3% loss carries 77% of its rate.

An `alert` room is late because it shares the first 20 s with about 150 kB of handshakes, subscriptions and smaller gaps.

## Generated networks

Simulated heal times of `scenario generate --camps`, one run each. Any change of timing moves one by about 10%. Each rule was also run **alone**.

| Rule | 103 | 115 | 122 | 126 | 204 | 206 |
|---|---|---|---|---|---|---|
| Before | 100 | 55 | 113 | 65 | 100 | 111 |
| No contacts between camps, and no further link from one | 94 | 43 | 84 | 44 | 110 | 89 |
| A camp is taken as a parent last | 124 | 60 | 84 | 52 | 102 | 112 |
| A parent at a camp is left at once | 105 | 53 | 86 | 61 | 95 | 106 |
| No lazy link to a camp in a heal | 96 | 54 | 88 | 59 | 108 | 101 |
| A busy camp counts as a reported slow link (not kept) | 97 | 54 | 106 | 62 | 108 | 119 |
| All five | 92 | 42 | 75 | 47 | 77 | 102 |
| The first four, and the changes of the scheduler | 116 | 43 | 71 | 46 | 85 | 79 |
| The same with a bounded wait for the hub (**kept**) | | | 74 | 48 | 98 | |

| `scenario sweep --camps`, new seeds | Break P4 | Miss 10 s + 1.25 × the flow floor | Mean ratio to that |
|---|---|---|---|
| 301 to 330, before | 2 | 14 | 1.12 |
| 301 to 330, before the bounded wait | 1 | 10 | 0.95 |
| 401 to 430, likewise | 3 | 11 | 1.14 |

Seed 305 takes 56 to 86 s in six builds, against 141 s before. With the bounded wait, seeds 423, 429 and 430 take 68, 66 and 117 s, against 107, 82 and 172 s before, so the last two still break P4.
In seed 430, a camp's servers are behind NAT, and reach each other only through their uplink of 64 kbit/s.
At 16 kbit/s, `NarrowbandTest`'s seeds 1 to 8 now meet their bound of about 130 s. Seeds 9 to 14 take 106 to 139 s, against 112 to 174.

## What failed

- **Waiting for the hub outside a heal.** After a cut, two camps then missed the bound on delivery within their side.
- **Waiting until the hub has failed, with all its servers ranked before the camps.** With a hub that was paused in the heal, camps took 43 s against 21. The wait now ends after two periods, which gives 30 s.
- **No link between small sites at all.** Generated network 700060 has 15 Mbit/s between two of them, and took 49 s against 20. A gap of over 1 MB now uses such a link: 22 s.
- **Grants for unanswered live events on every WAN link.** Each lost packet triggered them, and the p99 of ordinary delivery in simulated `unequal-links` rose from 0.7 to 1.8 s.
- **A larger window or more connections on a downlink with 3% loss.** Four variants took 89 to 93 s for a floor of 58. The bytes seem to wait in TCP, not for grants.
- **Directory transfers under grants**, for joins across a congested link. The last join still took 140 to 150 s, because about 170 copies of the directory cross on the joins' own connections.
- **A wrong guess:** that camps echoed the hub's events. Duplicates were under 5% of an uplink's packs in each traced run.

## Three further seeds, NAT and small hubs

`./weft scenario simulate camps.json --seed N` at 0aa6b867, one run each. Thirty real servers need more than the six cores that were free, so none ran. **P4 holds in two of the three.**

| Seed | Floor, s | P4's bound, s | Heal, s | P4 |
|---|---|---|---|---|
| 61001 | 52.5 | 88.7 | 82.6 | Holds |
| 61002 | 77.3 | 125.9 | 132.6 | **Broken** |
| 61003 | 63.3 | 105.0 | 96.7 | Holds |

In seed 61002, an uplink of 96 kbit/s is 98% full for the whole heal, without a duplicate event. Of its 1,557 kB, the gap is 870, acknowledgements and headers 414, live events 137, and handshakes, dials and control messages 105. That is the steady cost above, not a stall.

Two attempts on generated networks of camps, one simulated run each. Neither was kept, and P4's bound is 60 s for both.

| Network | Variant | Heal, s |
|---|---|---|
| 430, camps behind NAT | Unchanged | 118 |
| | A server behind NAT takes no other as a neighbor while a member with an address is usable | 120 |
| | Control: the same file without NAT | 104 |
| 103, a hub of six | Unchanged | 126 |
| | Sites of four to seven servers rank above camps | 83 |

- **NAT is the smaller cause in 430.** One camp has three servers on 60 kbit/s, which is full throughout, with or without NAT. Of its 889 kB, the gap is 64, relayed connections 232, acknowledgements and headers 337, live events 115, and handshakes, dials and control messages 115.
  Two servers without addresses cannot dial each other. A local address for that would be a new field of the descriptor.
- **The ranking of a small hub is a wrong decision, but changing it does not restore P4.** All members must derive one ranking, or parents can form a cycle. Servers of 0.4.0 keep the present one, so the change also needs a way for a room's members to agree on it.
  `LateHealTest.campsOfASmallHubHealWithinTheirBound` is expected to fail.

## Not built

| Design | Why |
|---|---|
| Ranking a hub of four to seven servers above its camps | Seed 103 takes 78 s against 116. But earlier releases would derive another ranking |
| Ranking busy rooms before smaller gaps | It would serve the `alert` rooms. Not tried |
| Fewer connections | Most are tree edges, one for each room. A gateway for each camp needs new messages |

## A metered server's search for a relay

Two extended dials in 40 s took half of its retries. With one, two camps meet at the only one of 21 relays within 21 to 57 s on 36 simulated runs, against 26 to 77 s.
