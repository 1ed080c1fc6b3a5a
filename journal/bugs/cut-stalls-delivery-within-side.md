# Delivery within a side stalled after a cut

Recorded at d310361: in `unequal-links` on real servers, the p99 in the first 5 s of a cut was 7.7 s, and 5.3 s before this fix. The bound is 2 s plus the side's longest round trip, there 2.68 s.

## Causes and fixes

1. **The slack of a new connection also delayed the replacement of a parent.** A WAN connection has up to 15 s more for its responses, halving every 20 s, for the queues of a heal. The simulator missed that, because
   it idles for 150 s after set-up: it showed 2.3 s, and 4.6 to 5.3 s with 10 s of idling. The tree now acts on a *late* response, which allows only for measured delays. Recovery, erasure and relays still use *overdue*, which is unchanged.
2. **A response to a pack may wait 0.7 s.** The first live pack after a pause now carries a ping, and the pong replaces the delayed acknowledgement. The search pings candidates that owe a delayed response too.
3. **A handshake that had waited in a queue set the expected round trip for good.** The last pong now corrects it.
4. **The search ignored a candidate that had been heard after the cut**, if that was over 0.5 s ago, and waited a round trip for its pong.
5. **The second and third server of a site refused a child that was not its site's top server**, although the cut had made it that. Its events waited for a trial. They now refuse it only in a heal.
6. **The lost parent's report of a gap forbade its replacement.** A new stream in a busy room reports a gap for a moment, and the cut kept that report in force until the connection closed: 5.5 s in one real run after the fixes above.
   Outside a heal, a report now counts only if packs have arrived (`LateDeliveryTest.gapReportOfALostParentDoesNotDelayItsReplacement`).

## Results

| Case | Before | After |
|---|---|---|
| `LateDeliveryTest`, connections of 150 s; of 30 s | 3.7 to 4.8 s; 5.5 to 5.7 s | 2.1 to 2.5 s; under 2.9 s |
| 35 honest generated networks of up to 60 servers among seeds 101 to 200, not tuned on, with 10 s of idling: median p99; over 3 s | 2.7 s; 16 | 1.6 s; 2 |
| `unequal-links` up to its cut, real servers, a host that was 58 to 88% busy: p99 of the first 5 s, all sides | 5.3 and 5.4 s | 2.6, 3.0, 3.4, 3.9 and 5.8 s |

## Still open

- Eight of those 35 networks miss the bound on one side: 108, 109, 127, 129, 139, 141, 163 and 164. Among 38 further honest networks with load, seeds 71006, 71012, 71015, 71042, 71077 and 71094 do.
  Every real run misses it on the side of three sites, where 1.5 to 13% of the first 5 s are late. The other side has no late delivery.
  A busy connection is late after 1 s and a round trip, the new edge takes 1.5 round trips, and each further hop and lost packet adds to that.
- A busy room's catch-up, after a lost packet or its own failover, counts as a gap. The server is then healing for 12 s, and replaces no parent at another site in any room
  (`LateDeliveryTest.gapInAnotherRoomDoesNotDelayTheReplacementOfAParent`). Logs of two real runs show that on many servers. Not tried: permitting the replacement while no peer has recovered and the parent's link shows no congestion.
  That needs a sweep of thin links, where the rule keeps rooms from changing parents behind a gap's queue.
- If the cut divides both sites, about half of the rankings take 3 to 7 s (`LateDeliveryTest.sideDeliversWithinTwoSecondsOfACutInEveryRoom`). The first candidate at the other site is dead, or has no connection.
  Removing that needs standby subscriptions across the link, at a cost in every room.

## Tried without success

- A ping of all WAN connections once a LAN peer is overdue: no gain on 30 seeds.
- Sending the first pack without its batch delay: 0.2 s sooner, but packs and announcements no longer shared packets.
- The short deadline for every ping: a ping behind the server's own packs was late, and a busy room changed its parent back and forth.

## Cost

A ping for each burst of live packs. A parent on a young, congested connection can be replaced once before its delays are measured: the 332 rooms of the simulated `unequal-links` changed 27 parents in 20 s, against 15. Outside a heal, three servers of a site follow a hostile child in a large room, not one.

## The runner

Real and simulated runs report `split_delivery` for each side, and the sweep counts a miss. A real run fails for it only with `--require-split-delivery`, since a busy host causes misses too.
A real run without a hostile server fails if a server logs a suspension or refusal.
