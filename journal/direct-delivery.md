# Direct delivery between sites

## The problem

A room's tree has its root at the largest site, so traffic between two other sites crosses that one. After a cut, the receiver had to notice the failure and subscribe elsewhere.
In `CutDeliveryTest` (600 ms between the surviving sites) that took 2.2 to 2.7 s in a busy room. In a quiet room it took 6.3 s, because a server that sends nothing notices no cut, and waited for a lazy announcement.
A gap in any room also forbade failover between sites for 12 s.

## Options

| Option | Result |
|---|---|
| A permanent mesh: each site sends its own events to every other, and the tree omits them | **Not built.** Each event cites every tip, so in a busy room the survivors cite events that the cut destroyed in flight to one of them. The receiver cannot tell that from a retransmission for over a round trip, and needs another to fetch them. That is an estimated 2.1 s at 600 ms, no better than the chosen design, and each lost packet on any of the paths stalls all. It would be faster in quiet rooms, and save a hop without faults |
| A permanent direct copy beside the tree | **Not built.** The receiver forwards the copy to its parent, so each pair of sites costs two further crossings, on links that a heal needs |
| **Direct packs while an edge has failed** | Chosen. The sender notices first, and sends its whole recent log, which includes the missing parents |
| One ranking for all rooms, so that the same few servers end each link | Measured, and rejected. In the 48-server network below: 372 bytes a crossing against 406, a median of 33 connections against 38, and 244 handshakes in the heal against 304. `camps` gained nothing: 306 handshakes against 308. Most connections come from rooms of two to four servers, whose ends are fixed. A server of the earlier release would also disagree on who takes whom as its parent, and lose its edges. The change is to omit the room ID in `MemberRanking.computeRankKey` |

## Measurements

Each figure is of one run, and simulated unless stated. The 48-server network is `unequal-links` without its fills: 25 s of load, the cut for 15 s, and the heal.

| 48 servers | p99 in the cut's first 5 s, ms | Deliveries over the bound in the split | p99 in the heal, ms |
|---|---|---|---|
| Before | 2,370 | 33 | 2,828 |
| Failover in heals, and trees recomputed on a change | 2,490 | 117 | 3,334 |
| With direct packs too | 1,465 | 0 | 1,046 |

Without a fault, lost packets caused direct packs of 3 bytes a crossing, of 405.
Of 23 generated networks (seeds 1 to 50, at most 45 servers), 10 missed the bound on delivery in a split before, and 5 after. Five of them healed 3 to 6.5 s later, and one 4.4 s sooner.
Both comparisons predate the corrections below. With those, the last row is 1,682, 5 and 1,052.

On 24 real servers of the same shape, on a busy machine, the p99 in the cut's first 5 s fell from 2,806 to 2,059 ms, and the deliveries over the bound from 55 to none.
The whole `unequal-links` (`--join-bodies 16 --fill-rate 20000 --max-wait 8`) still misses the bound, with 7% of one side's deliveries, probably behind the fill within that side.
It healed in 12.5 s against 10.0, and the p99 in its heal was 9.0 s against 6.7; that build had other changes too, and the cause is not established.

In `camps`, the preference for a parent outside the camps was among the changes that took the p99 after the blocks from 6.3 s to 0.8 s.
The [backoff of blocked pairs](../docs/internals/connections.md#blocked-pairs) took the dials of its heal from 46,163 to 9,326, with no gain in time (157 and 154 s), because those dials cross no link of that scenario.

## What failed

- **A direct pack as a sign of the cut.** It lets the receiver send back without waiting for its own timeout. But a direct pack beats an intact tree too, so two sites kept each other sending. Only the first in 20 s counts now.
- **No exception for heals.** Generated camp network 1, whose live load fills an uplink of 70 kbit/s, did not heal in 300 s against 141. A late parent there means a full uplink, and each new subscription and direct pack adds to it.
  Camps therefore send and receive no direct packs, and keep their parent during a heal. Networks 1 to 6 then took 126, 65, 2, 24, 47 and 12 s, against 141, 66, 2, 24, 59 and 12.
- **Lazy links of a camp only to the hub.** Two camps then had no connection when the hub was cut off, and missed the bound.

## A child whose request was in flight at the cut

With ranges, seed 8 of `LateDeliveryTest` took 3,000 ms against 2,900. A site's top server follows one child from each other site. It had just accepted one that the cut then took, and refused the live one for 890 ms, until the first was late.
A subscription is answered at once, so outside a heal a child that has not answered within a round trip and a tenth no longer excludes another. All 16 cases are then within the limit; `sideDeliversWithinTwoSecondsOfACutInEveryRoom` still fails.
