# Evicting idle cache entries

**Problem.** Among 400 servers the peak was 317 to 337 MiB, for a limit of 256, and collections took 11% of a heal. No heap dump of such a server existed.

`scenarios/capacity/large-rooms.json` gives each of eight servers the rooms and the load of one of those: 32,000 member events, 420 events a second and a gap of 200,000. It lacks their 170 connections and 150 origins.
A dump after its heal had 77 MB live, and the old generation has 68 MiB. So every full collection enlarged the heap, and the next followed 20 MB later. **Four fifths were caches, mostly with what the set-up had read.**

| Owner, MB | Before: after the heal | Now: before the heal | Now: after it |
|---|---|---|---|
| Pages of registers, state events, keys and IDs | 17 | 5 | 10 |
| Decoded state events and keys | 11 | 1 | 5 |
| Resolved states and their ancestries | 9 | 4 | 4 |
| Segments, rows, texts, ID tables and packs | 14 | 5 | 10 |
| Rendered events, the history order and unread counts | 9 | 5 | 3 |
| The JDK's own objects, and the rest | 17 | 19 | 21 |
| **All** | **77** | **39** | **53** |

Each object counts for the nearest field of ours on a shortest path from a root. One dump for each column; in the last two, owners under 0.2 and 0.4 MB count as the rest.

## Options

| Option | Verdict |
|---|---|
| Smaller maxima | Not built. They are sized for the replay of a very large room, which would then swap |
| One hard limit with a global order of use | Not built: the same cliff, and a time stamp in every entry |
| **Above a common limit, evict what was not used between two sweeps** | Chosen. A working set is never evicted, and a small server never sweeps. An LRU list needs only a marker, and a page one byte |
| Unload whole rooms | Not built; see below |
| An ahead-of-time cache without linked lambdas, or without linked classes | The file falls from 77 to 69 or 64 MB. Not taken, and not measured further: each start and first heal would link them |

- **Short pages take short slots** of the swap file. With slots of 4 KiB, 3,000 small rooms would have written 324 MB.
- **A page that changed again waits 30 sweeps.** Otherwise each event in a quiet room would write three blocks, four times the limit for a flash device. This is an estimate; device writes were not measured.
- A request for advance bans decoded every member of its room, so a heal loaded all rooms' state again. It now selects the removals by their category. That scan took 0.4 to 0.8% of a heal, and without it 50 MB were live instead of 53.


## Result

`50aa67d9` alternated with the same commit plus this change, [routine updates](room-updates.md#routine-updates) and [the last delay](live-batches.md#the-last-delay-on-a-path). Real servers shared four cores of a machine at a load average of 30 to 70, so the times say little.

```sh
./weft scenario run scenarios/capacity/large-rooms.json --seed N --no-checker --concurrent-fills --report report.json
```

| Figure, two runs each | Before | After |
|---|---|---|
| Peak MiB: median server; highest | 280, 277; 285, 279 | 255, 252; **258, 259** |
| MiB after a full collection in the heal | 73 to 81 | 39 to 55 |
| Full collections of the eight servers in the heal; their seconds | 9, 13; 3.0, 4.1 | 12, 15; 2.6, 3.8 |
| Seconds of young collections | 2.9, 3.1 | 3.4, 3.9 |
| Heal, s | 7.0, 6.0 | 7.0, 7.4 |
| A gap in 3,000 rooms, one run: heal, s; peak MiB | 6.4; 317 | 5.9; 307 |

**It saves 25 MiB and no CPU time.** I expected fewer full collections. But the heap used to grow until it had 20 MB free, and now it has about as much without growing. A heal also loads again what was evicted, which may be why young collections take longer.
A run of six such servers with 3% state changes and idle periods had no violation in the checker.

## What still stands in the way

**A heal still runs one or two full collections.** It promotes 31 MB, and the old generation has at most 26 free. A dump with its garbage showed 7 MB of new live data and 24 to 26 of garbage:
7 of segments, 3 to 5 of arrays that are probably their former buffers, and up to 3 of writes. Readers share a segment's buffer, so it cannot be reused.
The reserve of a catch-up would cover the difference, but it ends at 244 MiB resident, which a server has reached before.

**About 155 MiB are outside the heap:** 68 of the ahead-of-time cache with its 10,100 classes, 25 of libraries, 23 of malloc, 16 of code and 15 of metaspace and stacks.

**3,000 rooms need unloading.** Just after their heal, the heap has 36 kB for each instead of 41. Of those, 22 are about 600 small objects outside every cache, and no field has over 0.8 kB. The limit allows about 15.
The next stage: `Room` keeps its ID, length and tips, and drops its `StateGraph`, `Chains` and `IdIndex` after 30 idle sweeps, to be opened again as at a start.
`RoomReplica` and `RoomView` hold states of that graph, so they must go first: a replica with a stable tree needs only its links' modes and each stream's position.
