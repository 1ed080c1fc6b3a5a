# Honest searches and trials filled a thin link

Found by a sweep of generated networks (20655), and confirmed on real servers by independent testing of heals: 104 honest servers on 0.65 Mbit/s healed in 75.7 s, for a floor of 24 s.
[../trials-under-attack.md](../trials-under-attack.md) blamed the trials. A trace of each dial and stream showed that the link was full before the first of them.

## Causes and fixes

1. **The search for absent members behind NAT bypassed the site's budget.** The search is optional, but `RouteFinder` dialed relays for it as `REQUIRED`, and sent a `Watch` to up to 16 relays for each member.
   That was 17 handshakes and 600 packets of the relay protocol a second. The tree's connections timed out, so more members were absent. Relay dials now follow the priority of the target's dial, optional
   `Watch` messages have a rate for the site, and a bridge through a relay over a WAN is optional.
2. **Only the fetching server knew that the link was slow.** The others saw no pack for 10 s, and their pings often showed no queue, because their least round trip had been measured in that queue.
   `Backlog` now says when a pack takes over 2 s between sites. Trials then wait 10 s for each rank, and after rank 2 half a second more for each.
3. **A lapse of the reports started all servers within 3 s.** Behind a queue, those waits are now periods.
4. **A site that lost its tree edge opened a bridge from each server**, each of rank 2 or a false sole contact. A member that left the tree after the reported gap began now waits for the true rank.

`ParentSelector` also exchanged a parent while a gap was on its way to it, which discarded about 40 kB each time. It now waits.

## Steps

Simulated seconds, on the test's network with one large room. Each row adds to the last, and 90 is the timeout.

| Change | Seeds 20655 to 20659 |
|---|---|
| None | 90, and not run |
| Relay dials at `LAZY` | 90, 90, 90, and not run. Each server learns of saturation only from its own dials, so 12 handshakes a second remained |
| At `SEARCH`; a rate for `Watch`; cause 3 | 40, 35, 90, 90, 90 |
| Optional bridges through relays | Not run, not run, 82, 88, 90 |
| Cause 2 | Not run, not run, 53, 46, 78 |
| Cause 4 | 34, 34, 41, 40, 43 |

The unseen seeds 30001 to 30012 then took 31 to 49 s; before, the first six all timed out. Of the 65 generated networks among seeds 50001 to 51000 whose links are all under 2 Mbit/s, none broke P4, against one (50524) before.
That sweep preceded the last changes to `RouteFinder` and `ParentSelector`. Nor did any of 42 networks of at most 50 servers from seed 60001 on.

**On real servers, three runs took 43.4, 63.2 and 41.9 s, so one still missed 60 s.** The shared host was 41%, 73% and about 74% busy. The late run sent only 10% more bytes than the first, so its link was not full throughout. It was not traced.

The storm of urgent dials had also been what noticed a heal in a room without an addressed member, which then took 7 to 14 s in place of 4 to 10. An urgent search now dials the target's likely homes across the cut: 3.4 to 4.3 s on 14 seeds.

## Tests

`GeneratedNetworkTest.mostHealsOnThinLinksEndInTime`; `SharedLinkTest.falseReportOfASlowLinkDelaysAHealByTwoTurnsAtMost`.

## Cost

`Backlog` has an optional trailing field, which d310361 ignores and does not relay. A false report delays the next server of a site by 20 s, and one of rank 50 by 55 s.
On a slow link, a dead source is replaced after 10 s. A member behind NAT that only an unconnected relay at another site reaches is found at the rate of audits, unless a room or a user waits for it.

**Still open.** With the original 16 seeds, seed 20659 of this network was late at 2cb52753, and seed 20620 of network 20605 at 0385d6fc. The fix had cut the tests to 1 and 2 seeds, which hid that.
`GeneratedNetworkTest.everyHealOnAThinLinkEndsInTime` runs those seeds and further ones, and is expected to fail. `mostHealsOnThinLinksEndInTime` runs all 16 seeds of each network, and permits three late heals in each and no other failure. `ForksOverSlowLinkTest` runs its 96 seeds again, and passes.
