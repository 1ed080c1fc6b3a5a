# Where a large site's links go in a heal

Figures are simulated, one run each, unless they say otherwise. Runs of one variant differ by about 10%.

## Models

`remote-federation` with 48 servers in each large room and waits of 3 and 15 s takes the simulator 28 minutes. Two smaller models keep each server's share of the links:

| Model | Servers; at the returning site | Rates, load and gap | Rooms | Flow floor, s | Run time |
|---|---|---|---|---|---|
| Half | 200; 20 | × 0.5 | 15 of 30 servers, 135 of 8 to 30, 1,350 of 2 to 8 | 21 | 8 minutes |
| Third | 104; 12 | × 0.3 | 9 of 20, 80 of 6 to 16, 700 of 2 to 8 | 18 to 20 | 3 minutes |

Both ran with `--join-bodies 2`. A sample of `link_usage` every 2 s and the debug log gave the rest.

## The full size

It healed in 58 s, for a floor of 26. The four links into the site could carry 61 MB:

| Cause | MB |
|---|---|
| The gap | 16.4 |
| Headers and acknowledgements | 9.6 |
| Live events | 9.2 |
| One attacker's requests | 8.7 |
| Idle: a fifth of the first 8 s, and the last 10 s | 5.4 |
| 3,300 handshakes | 3.9 |
| Duplicates of the gap; of live events | 3.7; 2.9 |
| Control frames | 1.9 |

From 8 s to 50 s every link was full, so only fewer bytes help there. The link of 1.5 Mbit/s and 110 ms dropped up to 2.7 times what it carried: most rooms take the nearest site as their parent, and its queue holds 14 packets.

400 real servers then took 80 s, before the changes below. The links were 90% full, and the site made 4,500 handshakes:

| Real run | Count |
|---|---|
| First connections that carried a subscription | 2,088, of which 1,480 in the first 10 s |
| First connections that never did: lazy links, audits and unused candidates | 1,668 |
| Repeated connections, mostly after the detection of MTU black holes had closed one | 760 |
| Changes of a parent after the first, in 1,350 rooms | 1,300 |
| Events in reassigned ranges | 69,000 |

In its last 14 s, the large room had 53,000 events assigned to a link of 2.5 Mbit/s, and the link of 3.5 Mbit/s had almost none of its events for 9 s.

## Changes

| Change | Evidence | Result |
|---|---|---|
| The request limit also holds for a room that the server lacks | Members refused the flood within 3 s. The site's other servers read a `Subscribe` of 400 kB every 5 s | Half: control bytes from 2.6 to 0.8 MB, but 51 to 62 s, because the tail below grew. In the real run this attacker sent only 1.2 MB |
| A gap of 48 to 192 kB gets further links after three periods | Such rooms stayed at 3 kB/s on the crowded link for 50 s, while the others were 70% idle | Half, with the two kinds of batching below and the last change of [queued rooms](dial-and-fetch-deadlines.md#a-queued-room): 58 to 43 s, and 57 to 35 s |
| Ranges do not wait for a late response | One connection in TCP's backoff stopped a room's other three links for 33 s. The period had grown with the congestion | Third: 29.6 to 29.5 s, and 47.5 to 34.1 s |
| Half of the remainder stays unassigned, and a relief can take ranges that are not adjacent | The real run's tail | Third, alone: 35.0, 36.7, 33.0 to 39.9, 33.5, 34.8 s. **No gain:** a slow source that was idle took the ranges |
| The same, with the best helper, a stop of the relieved source, and no optional exchange of a parent between sites in a heal | | Third: 32.2, 34.8, 34.2 s. `remote-site` 29.8 to 28.7 s, `unequal-links` 15.2 to 14.0 s. These three were not timed apart |
| A lone server's grant stays a fraction of its window | One sample made a link of 112 kbit/s look fast. Grants of four packets then exceeded the target delay by themselves, and held the window at a third of the link for 30 s | `camps`: 126, 103, 115 to 124, 106, 100 s, with an early form of the bound for queued rooms. One run before the new order took 96 s, on the last seed |

## Real servers

Release 0.5.0 against `3466145b`, which also has this release's other changes, such as shorter packs and no second copy in the server log. Each column is one seed.

| Scenario | 0.5.0, s | `3466145b`, s | Method |
|---|---|---|---|
| `remote-site` | 41.6, 54.8, 55.6 | 40.3, 48.8, 40.2 | Alternating, seeds 701 to 703, 24 threads of an AMD EPYC, `--concurrent-fills --max-wait 8 --fill-rate 5000 --no-checker` |
| `camps` | Over 130, 154.2, over 160 | Over 135, 158.4, over 160 | Beside those runs on 8 threads. A timeout ended four. **No gain,** and the bound of the second seed is 120 s |
| `long-outage` | 468.1 | 372.5 | One run each at the same time, on four shared threads. The build is that of `3396a2fa`, and its checker found no violation. The bound is 415 s |

Of the first 150 simulated flapping runs with a bound on the contacts, seeds 13 and 115 miss that bound in 0.5.0. With these changes, 80 and 103 missed it too.
Over seven builds with these changes, seed 103 passed in two and seed 80 in six, without a trend. The cause in seed 103 was [a shorter stall timeout](bugs/camp-fetches-duplicate-copies-of-a-slow-pack.md), and all four pass with its fix.

## What failed

**Batching live events on a full link.** A connection sent live events at most once in an interval that grew with TCP's queue delay. With at most 250 ms and a round trip, headers and acknowledgements did not fall.
With 1 s and a round trip they fell by a tenth, which is 2% of the links, and the median delivery across the link rose by 0.3 s. Most packets carry the only event of their connection in that time. The code was not kept.

**Ranges as the cause of idle links.** `remote-site` had suggested that a low rate sustains small ranges. Here the links were full until the last room, and the ranges were too large.

## The order on a link

The gap of a room that has had a new event since the subscription ranks as 1/32 of its size. A strict order would put every busy room's megabytes ahead of all quiet direct chats.
A prototype compared the last event's timestamp with the clock. The stream now only notes that the log has grown, outside a gap, by an event that its peer lacks.
A `Report` keeps the size and adds the urgency as an optional field, so earlier releases order as before.

In `long-outage`, the median delivery across the link was 31 s before, and 10 to 39 s in five runs after, so that figure shows no gain: it is set by the busy rooms. `LinkOrderTest` shows the effect on one room.
Urgent rooms alternate with the others, on a link by grants and on a connection by bytes. Within each class every fourth grant follows the waiting time, so a false claim of urgency starves no urgent room.
Background frames kept their minimum of one in 30 s. A share of the grants would depend on the peer that issues them.

## What trunks need

- **Shared packets are the remaining gain.** Live events cost 360 kB/s of 1,060 with their headers, acknowledgements and duplicates, and batching for each connection cannot lower that.
- **Handshakes are about one for each room that straddles the link, and one more for its lazy link.** Circuits with inner TLS keep their bytes. Fewer need parents that are chosen by their connection.
- **One window for each link.** Forty windows, each of at least a quarter packet and growing by half a packet a round trip, cannot fit a queue of 14 packets. Connections then stall for 27 s in TCP's backoff, and one shared connection would stall every room.
- **A gateway should know its link's rate, and tell its site.** Parents are chosen by round trip, which puts most live traffic on the nearest link however thin it is. It was full throughout, and the p99 of real deliveries was 7 s before any cut.
- **A range cannot be withdrawn.** A source stops only as a whole, and near the end of a gap every source sends the live events. Together with overlapping first ranges, 11 to 19% of a gap still crosses twice in these models.
- **The longest link is over half idle for the first 8 s,** because a room's ranges start one response after another.
