# The cost of updating a room's links

**Problem.** 200,000 events healed in 1.3 s in one room, and in 21 to 48 s over 3,000 rooms. `RoomReplica.updateLinks` also took 8% of the CPU time in a heal of 400 real servers, and 19% with 1,000 on half a core each.

## Many rooms: the size of a gap

Half of that heal's profile was one call. `GapSize` read four rows at each update of each link, to tell whether the unannounced events are a large gap. The open segments of 3,000 rooms take about 60 MB and their cache 4 MB, so each estimate scanned the store.

| Option | Verdict |
|---|---|
| A larger cache | It only moves the limit, and the heap is already over its guard |
| One moving average for each room | Not built: it cannot tell 20 large events from the 900 small ones before them |
| Running totals at every 16th of the last 1,024 events (**chosen**) | At most 272 bytes a room, and no read. Events from before a start are sampled once |

Two real servers with 3,000 rooms and 200,000 events a side, on four cores of a busy machine, in the order of the runs:

| Version | Heal, s | CPU of one server, s | Peak MiB |
|---|---|---|---|
| `99288277`, under a profiler | 35.2 | 31.9 | 360 |
| With the totals alone, under a profiler | 5.6 | 5.7 | 356 |
| `0c92bb33` | 7.3 | 6.8 | 315 |
| `99288277` | 36.7 | 36.7 | 320 |
| `0c92bb33` | 5.1 | 4.8 | 315 |

**The target of 5 s is narrowly missed.** With the totals alone, collections took a quarter of the profile, two loads of each room's open segment a sixth, and link updates a ninth.

## Large rooms: how often, and over how many links

Every probe, connection or failure of any member recomputed the tree of each shared room at once, and visited all its links. In a simulated split of 96 servers, such changes caused half of the updates, and nine in ten visits were to links with nothing to do.
The cost of an update is flat, about 2 µs for each member, mostly cache misses.

Samples of `updateLinks` in a simulation of 200 servers in eight sites, with four rooms of 120 servers and 530 smaller ones. One run each, on busy cores; the last also has other changes of that hour.

| Version | Set-up | Load and split | Heal | Announcements in the heal |
|---|---|---|---|---|
| Before | 2,967 | 919 | 109 | 7,131 |
| A pause of 2 ms a member after an update; passive links take turns to announce on a LAN too | 2,451 | 930 | 60 | 4,038 |
| Four pauses for a passive member's change; passive links every 5 s; the tree reads only active links | 1,701 | 529 | 71 | 3,493 |

The simulated heal took 0.4 s in all three. **A wrong guess:** that the pause alone would do. In a steady split changes come about once a second, so it joined none of them.
A server without a responding parent never pauses, because its next step is on the path of a failover or a heal.

## What remains

- An update still passes over all members a few times: for demotions, unreachable members, the site rank and the origins.
- No room is unloaded. An idle room of three servers retains about 25 kB outside the shared caches, in over 200 fields, of which none exceeds 0.6 kB. So trimming gains little, and unloading needs every holder of a `Room` to give it up.
