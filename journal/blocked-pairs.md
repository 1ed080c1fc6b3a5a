# A relay for servers that have addresses

## Problem

Two camps that reached a hub but not each other never converged in a room without a member at the hub. Only a server without an address was sought through relays.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where do the ends meet? | Both connect to the same homes. Those prefer the own site, which the other end cannot reach, and an order for all would draw a whole side to two servers in every split | The caller asks one server of each site, and that relay dials the target |
| How is it dialed? | The relay as one more address in the rotation. A stale or false route would then block the direct dials for a whole handshake timeout, and so delay a heal | A separate dial, whose failure is not recorded |
| Who asks? | Every urgent dial. **Built first.** Rooms that a chain of members already joined got relayed edges too, and one file's path then crossed a second metered server | A side's top server without any path upward, and a user's request |
| When? | At once. Each cut would send handshakes along stale routes while the rooms fail over | After 20 s, and not during a heal |

Only the third rejected option was built. Three servers converge within 60 s of the block (`BlockedPairTest`); before, they never did.

Relayed gaps first competed with the heal on the camps' uplinks: simulated `camps` took 116 s against 103. Waiting for the relay's own heal gave 128 s. With both ends waiting while a link is full it takes 104 s,
and its `alert` rooms 26 s against 16, for a reason that is not traced. Each figure is of one run.

## Real servers, and the previous release

With three real servers, a blocked pair converged after 24 s, also through a relay of 1b6777a5. After a kill of the relay or an end it took 3 to 27 s, and the reconnection after 5 minutes delayed a message by 2 s.
But a pair whose lower-ranked end ran 1b6777a5 was still apart after 120 s, because only that end was to ask. A side's top server now also asks for absent members that may run an earlier release.
Asking for all absent members would double the searches of every cut. Large rooms are left out, because a member usually bridges them and they have many peers of unknown release.

## The search of a metered server behind NAT

The same rule does not help there: that server has no connection through which to ask. But its urgent budget repeated the first two candidates, and relayed dials paid for SYNs that they never sent.
Both budgets now serve one rotation. Simulated seconds until two camps meet at the only one of 21 relays, on four seeds:

| Labels | Before | One rotation | Also without those SYNs, and without every eighth long dial |
|---|---|---|---|
| One site | 126, 98, 36, 89 | 36, 63, 73, 36 | 45, 62, 59, 39 |
| 21 sites | 59, 122, 24, 89 | 76, 70, 66, 43 | 73, 70, 66, 40 |
| The relay alone at a second site | 15, 36, 26, 13 | 42, 33, 23, 12 | 25, 33, 38, 19 |

The first column already has the simpler extensions of [fewer-timers.md](fewer-timers.md). At 240 bit/s, 21 SYNs alone take 42 s, so no order meets 60 s among many more relays. A rotation that ignored sites failed the last row's test.
