# Repairing a room's tree

## Problem

`field-federation` took 43.9 s and `hostile-satellite` up to 28.9 s, because small rooms whose one edge across the cut was hostile waited for a lazy link.
A cut stalled delivery within a side for 3 to 7 s. All figures below are single simulated runs. Changes to the planner and the fetch scheduler landed between
them, so only the table of rules isolates a change.

## Small rooms after a heal

The model is `field-federation` with 120 servers, 516 rooms, six hostile relays and a sixth of the link rates. Its small rooms took 39.1 s at `d435927`.
My first three models showed no tail, because attacks end at the last `load 0` step and I had cut that step off.

| Option | Result |
|---|---|
| Signed tips, forwarded through the tree | Not built. It would need no handshake in an honest room, but needs new messages and a signature for each room |
| Two members of each side dial a returned member if none of the returned members' events arrives | 15.3 s. But silent rooms dial too, and `crowded-radio` took 57 s |
| The first announcement of a returned member counts as overdue since its return | Small rooms of `hostile-satellite` from 24.0 to 15.6 s, together with probation |
| **Only a side that wrote during the split dials** | `crowded-radio` 43.3 s; the model 17 s, with paced handshakes |
| At most one new far link a room during a heal | Removed. `narrowband-12` averaged 102 s with it and 93 s without, on six seeds |

The guard of 3 s + 8 round trips is still missed: on the model's thin links the median room takes 3.7 s and the 90th percentile 7.4 s, and a hostile edge adds two periods.

## Ranking sites by size

On 400 real servers, a quarter of the large rooms' far edges crossed links of 1 to 3 Mbit/s, because a small site's top server often outranked its neighbor's.
Ranking large sites first removes those edges, but all rooms then choose alike, and fill a near, thin link together until they move. The evidence is mixed:

| Model | Rooms' 90th percentile; heal, by hash | By size |
|---|---|---|
| 120 servers, hostile | 7.7; 18.7 s | 7.4; 17.1 s |
| 100 servers, busy, honest | 6.2; 12.2 s | 4.7; 16.3 s |
| The same with four hostile servers, whose floods are not scaled down | 9.1; 28.8 s | 6.3; 36.8 s |

I kept it because the real run had collapsed on exactly the links that it relieves. Servers that rank differently, as `d435927` does, depend on lazy links and bridges.

## Cuts and withholding

- The "normal" p99 of 2 to 6 s in honest networks was the cut: in seed 5041, every slow message was sent in the last 0.6 s before it.
- Failover was off for 20 s after any peer's recovery. Allowing it within a site took a cut among 48 servers from 1.2–2.6 s to 1.0–1.3 s, on 12 seeds.
- A withholder regained its position after 30 s (seed 5045: 11 s without delivery), and as a child it kept its site's one accepted edge.
- Returning to a paused parent after a short backoff caused 314 parent changes in `BusyServerTest`.

In 27 generated networks with load, those with a p99 over 2 s in the split fell from 9 to 4, and the worst from 14.1 to 2.6 s.

## Announcements

`LinkTiming` and the announcement budget are gone: the budget stretched a far lazy link's interval to 15 s. Turns, samples, a longer upward interval and
no echoes took `unequal-links` from 85 to 40 bytes of announcements for each event between sites.

## Each rule switched off

| Rule | Without it, in `TreeTest` unless named |
|---|---|
| Heal check; overdue since the return | 13.6 s; 12.3 s, against 9 |
| Subscription without waiting for the pong | 2.3 s against 2.1 |
| Ping when the parent's events stop | 5.2 s against 2 |
| Demotion; until it announces; in all rooms | 10.4 s; 7.7 s; 4.8 s, against 1 |
| A child that won a trial is accepted | 5.0 s against 1 |
| A parent that was cut off is excused | It never returns |
| Failover within a site during a heal | The paused parent stays |
| Backoff for a silent parent | 40 parent changes against 20 |
| Complete tree in a site; in a side | 13 children; 13, against 4 |
| Limit on far children | 17 servers follow a hostile one, against 3 |
| Leaving a full link; capacity in the path cost; sites by size | The wrong parent |
| Site contacts | 14.8 s against 8 |
| Turns; no echo; sample of tips | 916 announcements against 300; 80 against 70; 263 long ones against 12 |
| Shorter interval in a busy room | The withholder is still the parent after 6 s |
| Backlog reports | `CatchUpTest` fails |
| Announcements yield to congestion | `narrowband-12` breaks P4 |
| A shorter timeout for a new parent | `ForksOverSlowLinkTest` fails; the cause was not traced |
| Exchanging a parent within its first round trip | Nothing failed. Deleted |
| Waiting for a site's top; preferring connected peers in a heal; announcing a large growth at once; replacing a check's target | Nothing failed in `TreeTest`, nor for the first three in `CatchUpTest`, `FailoverTest` and `SimulatedRunTest`. Kept, since they concern larger networks; they still need a test |

On 400 real servers, two in five early connections over the thinnest link never carried a stream. A small room now waits three times as long before it dials
a second candidate behind a queue. That took the model from 1,000 to 913 handshakes, its small rooms from 15.1 to 14.8 s, and has not run on real servers.

When ten attacks start at once in `hostile-satellite`, delivery p99 is still 10.9 s. In the traced run, a local parent that replayed duplicates was overtaken repeatedly, but never demoted.
