# Fewer timers in connections and trees

## Problem

`peer` and `fanout` had 110 constants named `*_MILLIS` at 1b6777a5, and `peer` and `live` later 115. The goal was 55. There are now 91.

| Removed | Count | Replaced by |
|---|---|---|
| The rotation, least outage, memory and metered length of extended dials | 4 | One extension at a random interval. A slow answer counts for its heal |
| The retry and seed intervals of directory links | 4 | The planner's budget, and the links' handshake budget |
| Four waits of a bridge, its turn, and the wait for a candidate | 6 | Multiples of the path's period |
| The starvation timeout of urgent retries | 1 | A weight |
| **Failed:** 15 s without further lazy links | 0 | None while a gap arrives. Simulated `hostile-satellite` then took 98, 29 and 18 s on three seeds. With the limit restored it takes 19, 20 and 18 s, against 18, 15 and 15 s before all these changes |
| A gap's hold on its parent | 1 | The server's own state, and [silent sites](silent-sites.md) |
| The age of a topology; the poll of a directory fetch | 2 | Updates on a change |
| The lifetime of a peak rate | 1 | The rate belongs to its gap |
| The timeout of a second connection's first frame | 1 | Nothing: each peer has at most one |
| Second definitions of probation, congestion, an episode and the longest queue | 4 | The first ones |
| **Failed:** an audit's wait as a multiple of the period | 0 | Restored, since the multiple was only a less readable constant |

The changes were measured together, also with those to [silent sites](silent-sites.md) and [unlabeled hubs](unlabeled-hubs.md). Of 27 generated networks (seeds 301 to 370, up to 40 servers), 13 healed sooner, 11 later and 3 alike. The mean heal time over its target was 0.53 before and 0.54 after, and the mean p99 of delivery in the heal 2.1 and 2.7 s.
Among the later ones were 7.4 to 17.7 s and 12.7 to 24.2 s, both with hostile servers, and 8.6 to 12.4 s. They are not traced. Networks of camps 31 to 36 went from 82, 81, 46, 92, 141 and 72 s to 68, 72, 49, 83, 185 and 85 s.

## A race between two timers

A server that reached another site's second server waited a period for that site's top server, and dialed the next candidate after 0.7 s + 4 round trips. Over 300 ms the first wait ended sooner, so it never dialed the server
for which it waited. Making both a period exposed that at 50 ms too, and the tree joined 4 s late. It now dials that server at once.

## Connections over a far link

A camp once used 2.3 to 3.5 connections for each pair of servers in a heal. With the link scheduler, and before these changes, real servers of `camps` made 234 handshakes for 224 pairs, and no new connection timed out.
So the response timeouts stayed. Small rooms fix their ends, and simulated `remote-site` spends at most 3% of a link on control frames, dials and handshakes. Fewer connections would need carriers outside the room.
The thinnest uplinks of two generated networks of camps still spend 16 and 20%.
