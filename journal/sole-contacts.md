# Sole contacts, and dials on a full link

Figures are simulated single runs unless they say otherwise. The tree and the fetch scheduler changed meanwhile, so only figures of one row or sentence are comparable.

## One pair

Half of the generated networks that missed their target healed through one pair of servers. I expected the search to be the cause. In 18 such networks it was not:

| Until | Usual | Worst |
|---|---|---|
| The first answered probe | Under 2 s | 7.8 s |
| TLS, from then | 0 to 9 s | 21 s |
| The first packs, from then | 3 to 8 s | 11.5 s |

Each room waited for a period, and then for three budgeted probes to time out. `SoleContacts` now checks once for all rooms, counts dials in flight, and waits for a round trip
instead of a timeout. The bridge fetches at once. Of 12 networks, 4 met the target before and 12 after. The faster search of active servers was not measured apart.
Of 27 unseen networks from seed 7001 on, 23 met the target and none broke P4. That sweep was stopped early, so it lacks the largest networks that were still running.

The first version confirmed about 27 false contacts in each heal of `crowded-radio`. More witnesses did not help, and neither did longer timeouts for them.
The answer had been the peer's first sample, so its queue looked like distance. Comparing it with the site's other peers left about three.

**The limit.** Nothing shows which of *m* × *n* pairs works, so a search needs half of them on average, at 60 bytes each. Finding one of 75 × 75 within 2 s takes 1.35 Mbit/s for
the whole split. Seed 7067, with sites of 79 and 25, needed 6.3 s and missed by 0.5 s.

**Open.** Seed 7119 has NAT and makes 979 handshakes between sites, with 5.2 times the permitted bytes on one link. It was not traced.

## Congestion collapse

`crowded-radio` had healed in 41 s, and at d435927 did not heal in 100 s. No test runs it, because it takes a minute.

| Version | Seconds, by seed |
|---|---|
| No bypass for first lazy links without evidence of the link's rate | Over 100, 63 |
| Also no urgent retry of their old failures | 68, 54 |
| With few false contacts, at a later commit | 55, 51, 61 |
| Also `REQUIRED` handshakes paced at 18,000 B/s for the site | 43, 42, 47 |
| Paced at 6,000 or 12,000, with the false contacts | 78, 55, 65; 66, 48, 50 |
| Paced only after a lost dial, at a commit that otherwise took 77 and 79 | Over 100, twice |
| Final | 45, 52, 45 |

On 400 real servers, `field-federation` collapsed on a 2 Mbit/s link whose round trip reached 12 s. Recoveries over the wide links retried every failed peer each second, and
490 dials a second timed out before their answers. With the rules for overloaded links and other work it healed in 46.6 s. A simulation of a third of its size with tenfold queues did not collapse.

Counting dials by caller showed that every server probed every returned member, since failures from the split contradicted the presence reports.
Ignoring those, with further lazy links waiting for the gap, took seed 5035 from 1,560 dials to 753, and seed 5079 from 1.52 to 1.08 times the permitted bytes.

## Noticing a cut

A frame is overdue after 1 s + 1 round trip, of which 0.7 s is the peer's acknowledgement delay. A shorter delay would cost up to 130 bytes for each live event, and was not built.
A ping has no such delay. Pinging the members that leave a tree lowered the mean of the split's delivery p99 in 12 networks from 2.18 to 1.98 s.

## Ablations

| Disabled | Test that fails |
|---|---|
| Sole contacts; ignoring failures from the split; the ping of absent members | `ConnectionPlannerTest` |
| Retrying all peers after a recovery; only after a site's first; lowering `GAP`; timeouts that expect a queue; the first lazy link's bypass; assigned pairs; paced handshakes; yielding | `UpkeepBudgetTest` |
| Ending a sole contact; keeping its probe open; timeouts on an overloaded link; the delay of a redial; the limit of 30 dials a second | None; now `UpkeepBudgetTest` |
| A ping's deadline; the grace after a stall | None; now `LivenessTest` |
| Long dials; dropping a dial that repeated its SYN twice | `ReconnectionTest` |
| A new connection's slack | `ResponseTimeoutTest` |
| Verifying present members | `FalsePresenceTest` |
| Auditing small rooms first | None; now `UpkeepTest` |
| A witness's longer timeout | None. `SoleContactsTest` now checks its value, but not its use |
| No bridge beside a gap; free searches through relays; dialing a returned server's homes first; not verifying a healed site | None. Deleted |
| Pings to all connections after a late or failed one | None; now `UpkeepTest`. Without them that mean p99 was 2.21 s, not 1.98 |

## The simulator's cost

The profile is flat, and mostly cache misses: updates of rooms take 45% of the simulating threads. Compilation took half of a short run, and less inlining cut two networks from 124 to 72 CPU-seconds.
Planning only the dials that are due, and interned names, gave no gain above the noise of a busy machine. A long sweep is not several times cheaper.
