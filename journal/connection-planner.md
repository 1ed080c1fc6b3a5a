# One planner for dials

[docs/internals/connections.md](../docs/internals/connections.md) describes the result. All figures are simulated, and single runs unless several are given.
Other work changed fetching and compression meanwhile, so only figures in one table row, or said to share a commit, are comparable.

## Problem

Dialing had 13 token buckets, seven kinds of demand and a second state machine for seeds. Each rate had been tuned on the slowest link, and then applied to all:

- `hostile-satellite` had not healed after 40 s. Small rooms with a hostile tree edge waited for lazy links, which got one handshake in 12 s.
- 6 of the 20 one-pair networks among seeds 1 to 100 broke P4. Finding the pair was slow, and its server then waited for its turn among servers that could not reach the other side.
- A hostile presence report cut the search to 0.2 probes a second, and an answer opened no link.
- An audit's request lapsed after 3 s, its budget had a token every 12 s or more, and it counted as done anyway.

## Yielding to a slow link

The hard part is that a server does not know whether the healed link has 200 kbit/s or 10 Mbit/s, and 75 servers decide at the same time.

| Design | `crowded-radio`, s | `narrowband-12`, seeds 1–4, s |
|---|---|---|
| Fixed site budget; optional dials stop for up to 20 s while two peers show a queue | No heal in 100; 43,022 dials | 99, 119, 102, 101 |
| Also 8 times the cost while saturated | No heal; 18,016 dials, and 17 KB of packs | Not run |
| The budget restarts at 1/256 after a heal and doubles; dials pay in advance; dial timeouts allow for a queue | No heal with 5,000 B/s for search; 71 with 2,000 | 165, 108, 110, 109 |
| 1/1,024; under a slowdown, a recovery outdates failures only every 16 s, and retries do not overlap | 45 and 43, with 830 dials | 123, 92, 94, 93 |

The last three changes were not measured apart. What I had guessed wrong:

- **Servers would see the queue.** A retry timed out after 950 ms, so a probe that waited in a queue counted as a failure and gave no sample. The fuller the link, the fewer servers knew. Slow start needs no such sample.
- **A token bucket limits a burst.** With debt, each server's first handshake is free, and 150 of them are 10 s of that link.
- **The search caused the collapse.** Once repeated free retries were gone, search budgets of 6,000 and 10,000 B/s both healed in 41 s. On a full link every lost probe makes a later recovery, and each recovery retried everything.

Slow start alone would leave lazy links waiting wherever an attacker fills a fast link. The rate at which a gap arrives is a lower bound on the link's rate, and the tree shows it to every server of the site, so it ends the slowdown.
In generated seed 6 a server still opened three lazy links in 40 s beside a fork flood. A TLS handshake that takes only a round trip is such a bound too, and one that no third server can suppress.

The measured capacity in `SiteMap` was not used: only the servers at the link's ends have it, and a trickling peer can lower it.

## Before and after

*Before* is the parent of `cad5648`, and *after* is that commit with the assignment of pairs and the final search budget.

| | Before | After |
|---|---|---|
| `crowded-radio --fill-rate 20000 --cpu-cost 0`, s | 41.9 | 41.3 (seed 2: 49.8) |
| `narrowband-12`, seeds 1–6, s | 85, 76, 81, 79, 83, 79 | 78, 77, 78, 79, 73, 78 |
| `sweep --seeds 1-90 --max-servers 60 --without hostile --without one_pair`: of 21, misses of time; of bytes | 2; 5 | 1; 1 |
| The same, mean of heal time over target | 0.65 | 0.57 |

`idle-split --idle` rose from a median of 3.7 and a maximum of 6.4 kbit/s, at an earlier commit, to 4.7 and 7.8. That is the faster search. A metered server stays at 240 bit/s.

## Distance

The limit for one site fell from 20 ms to 5 ms, since the generated thin links of 8 to 18 ms each carried several tree edges. `Hello`'s site name joins servers that a chain of shorter paths connects.
Three predicates on the round trip became `isOverWan`.

A minimum over a time window was the obvious way to follow a route change. It was not built: samples are so rare that one congested sample would become the minimum, and hide the queue just when it matters.
Pings alone would let a peer look near by answering early. So steady pings only trigger a TCP probe.

## Replaced connections

A seed's dial did not know its peer, so it went on after that peer had connected, and replaced the connection seconds later. Now the dialer closes a second connection, and the acceptor adopts one only at its first frame.
That also makes it harmless to dial a seed's address whatever descriptors claim. A first version deferred to such claims for 20 s, and was deleted.

## Ablations

| Disabled | Test that fails |
|---|---|
| Bridges to members that are reported present | `FalsePresenceTest.silentSidesConvergeThroughOnePair`: no heal in 60 s |
| The early bridge to a site's only contact | `ConnectionPlannerTest.onePair…`: 26 to 28 s |
| Waiting for a second connection's first frame | `ConnectionPlannerTest.laterOfTwo…`: replaced after 2.3 and 3.4 s |
| Pings on busy connections | `ConnectionPlannerTest.routeChange…`: three edges cross |
| The limit of 5 ms | `ConnectionPlannerTest.unlabeledLink…`: four edges cross |

## What remains

**One pair.** Of the 20 networks, one still breaks P4, and the mean of heal time over target fell from 2.0 to 1.45; other work lies between those runs. In that one, seed 52, a traced run found the pair after 11 s,
and then waited 13 and 26 s before each end fetched. A bridge now fetches in the third turn at the latest. The heal still takes 78 s, with a floor of 39.

**`hostile-satellite`** (`--join-bodies 8 --fill-rate 20000 --max-wait 8`) misses its 25 s. In the last run 100 of 102 rooms were done in 22 s, one in 30 s and one in 41 s.
In the last, no lazy link joins honest members of the two sites. They are connected, but a traced run first announced the room after 21 s, and fetched 18 s later.

Two servers of that run had kept a slowdown of 18 and 32 while others of their site had 5. The gap's rate was counted only on streams that reported a backlog; now every large pack counts.

**`field-federation`** on 400 real servers timed out in two small rooms while its thin links stayed full. A slowdown of 32 gives a server in a site of 160 one lazy handshake in 150 s, also towards an idle link.
That is the presumed cause; it was not traced. Saturation now slows only dials to the site that shows it, and a room's first lazy link has a floor. Only `UpkeepBudgetTest` measures the two, and all figures above predate them.
