# What a room keeps in the heap

**Problem.** Each room kept its open log segment, up to 520 kB, so a server ran out of heap near 930 rooms. Three more parts had no common limit: the open generation of the ID index (up to 128 kB a room),
the first page of each paged array, which was never evicted while it was short, and an object for each branch.

**Decision.** All four are in caches that the rooms share.

- The open segment is already in the store after each append, so it can be dropped. An append after an eviction starts a new tail without a read. Only a read of an older row, an erasure or the 256th row loads the segment.
- The ID tables and the branches are paged arrays, and short pages are evicted too. A `Branch` is a view of its record. We rejected keeping objects only for tips, because a holder of a former tip would read stale fields.

| One run each | Before | After |
|---|---|---|
| 1,000 rooms with 240 texts of 1,950 bytes | The server exits | 223 MiB, with 16 MiB for tails |
| 3,000 rooms with 20 messages and an initial `/sync`; creator, joiner ([method](bugs/rooms-exceed-memory.md)) | 301, 260 MiB | 276, 273 with 16 MiB for tails; 265, 260 with 4 MiB, which was chosen |

**Not reached: 256 MiB in 3,000 rooms.** A small room still takes about 30 kB, spread over more than 60 classes, of which none has over 3 kB. Only unloading whole rooms can remove that, and the views, the links and `/sync` all hold references to a room.
The cost of the smaller cache for a server with thousands of busy rooms was not measured.

**Allocation on demand.** `StateMemoryTest` counts the growth of a room and of the shared caches. It fell from 36.4 to 28.2 kB a room; `idleRoomsTakeBoundedHeap` needs 14.0 and still fails.

| Change | Saves, kB a room |
|---|---|
| Order blocks grow on demand. Their cache is shared, so this saves at most 2 MiB | 5.6 |
| A `FrontierCache` creates its maps with their first values | 1.5 |
| A `SizedCache` starts empty | 0.6 |
| All history orders share the set of dirty summaries | 0.5 |

By an estimate from a histogram by field, about 10 kB of the rest is replication and 9 kB the state graph. So unloading the state and the views would not suffice: the links of an idle room must be unloaded too.
The resident memory in 3,000 rooms was not measured again.

**Measured again at `110fd0fc`, in `org.dunmore.weft.2`.** Two real servers with 3,000 rooms, 20 messages in each and an initial `/sync`, one run on a busy machine: **298 and 308 MiB**. A heap dump of the first has 113 MB live.
Attributed to the nearest field of ours, the largest parts of a room are three arrays of the registers with 1.4 to 1.6 kB each. Pages are about 10 kB a room, and the 31 paged arrays' own objects 2.3 kB. Over 150 other fields have the rest.
The limit needs about 33 MB less. Evicting the pages of idle rooms would give at most 30, and would write 81,000 short pages into slots of 4 kB, so it was not built.
