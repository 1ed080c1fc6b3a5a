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

## Routine updates

With 1,000 servers the updates still took 19% of a heal: 12 for the tree, and 7 for the links. No method had over 1%, so I counted causes, in a simulation of 128 servers in eight sites with five rooms of 100 servers and 330 smaller ones.
In a split of 40 s, each replica of a large room recomputed its tree once a second. **Over nine in ten had one of two causes:** half were for a passive member's probe or connection, and half rechecks, because each such change reset their interval to 1.5 s.

| Option | Verdict |
|---|---|
| Incremental state in each of the tree's eleven parts | Not built. Their inputs change without notice, such as a late response, so each would need its own invalidation |
| A longer pause for every change | Not built. Presence would cross the tree more slowly, and servers would dial bridges to members that have returned |
| Routine causes wait 16 pauses in each large room | Samples of the tree's update, relative to those outside link updates: 0.24 to 0.17 after the set-up, and 0.29 to 0.21 in it. One run each, with the last row |
| **They wait 2 ms for each member of all the server's rooms, from 500 members on** | Chosen. It also covers the many rooms of 3 to 40 servers, which cost as much as the large ones, and changes nothing on a small server |
| A peer keeps its site label and whether it was ever suspended; dial requests are compared as lists | Kept. Those look-ups had about 2.5% of that heal. Not measured apart |
| Visit a link that only awaits announced tips once a second | Not built: a room had only seven active links on average |

That whole simulation, alternating with new seeds on an idle machine with 32 AMD EPYC threads, took 102, 99 and 99 CPU-seconds before and 99, 95 and 95 after. Its servers have about 600 members, so they wait 1.2 s where one of `federation` waits 5.
Its heal took 0.14, 0.25 and 0.14 s before, and 0.09, 0.15 and 0.19 after. **The gain on 400 or 1,000 real servers was not measured here.**

**Two tests depend on luck.** Another order of the hashes in a presence report moved a narrowband heal across its bound. A heal through one pair of 49 servers took 29 to 90 s with six seeds before this change, and 28 to 86 with the third option, for a target of 29.

## What remains

- An update still passes over all members a few times: for demotions, unreachable members, the site rank and the origins. In a heal, each presence report and each report of a backlog causes one, once in a pause.
- The links' 7% are about four visits a second to each active link of a room with missing events. Polling more slowly would delay the detection of a stalled source on field links too.
- A gap in 3,000 rooms spends 24% on collections, 16% on two loads of each room's open segment, and 13% on link updates. The second load reads only the two rows that a pack cites.
  Reading single rows would save about 7%, but must skip the stored values that an erasure has superseded. The collections need [smaller rooms](idle-cache-entries.md#what-still-stands-in-the-way).
