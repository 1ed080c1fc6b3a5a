# Thousands of rooms need more than 256 MiB, and rooms, branches and invites take heap without a limit (open)

Left by the fix for [state events](state-events-exhaust-heap.md). The operations page promised 256 MiB for any server. The design's target is 256 MiB of resident memory in a heal,
in a federation whose 3,000 rooms are spread over 400 servers. One server in all 3,000 exceeds it, as did d310361.

**Cause.** A server loads every room at its start and unloads none: chains, state graph, views and a link for each peer. It also keeps an object for every branch and every undelivered invite or removal.

**Measurements.** Two real servers on a shared 32-core AMD EPYC machine, one run each. One user creates 3,000 rooms, and a user of the other server joins each.
The peak is `VmHWM`, which includes about 60 MiB of mapped files, and the live heap is from `jcmd GC.class_histogram`.

| Load | Commit | Peak MiB of creator, joiner | Live MB |
|---|---|---|---|
| One message a room | d310361 | 228, 222 | 96, 95 |
| | 8a3a7f73 | 261, 243 | 114, 106 |
| | With the change below | 241, 242 | 103, 95 |
| 20 messages a room, and an initial `/sync` | d310361 | 262, 264 | 120, 110 |
| | With the change below | 301, 260 | 127, 113 |

An empty server has 9 MB live, so a small room takes 30 to 40 kB. Another run with 3,000 rooms was reported at 360 MiB, and 318 at d310361; its load was not recorded, and these runs did not reach that.
In the tests, a branch retains about 550 bytes, and an invite to a server of its own that does not exist about 1,400.

**Changed.** Eight hash tables of each room start empty instead of with 32 slots, which saves 3.7 kB a room. They keep their order of insertion, so no result changes.
`StateMemoryTest.smallRoomTakesLittleHeap` measures 36,308 bytes, and failed with 40,052.

[Branches and open segments](../room-memory.md) were bounded later.

**Not built.** Unloading idle rooms: the views, the links and `/sync` all hold references to a room. Paging branches and the outbox, as for state events.
A limit on rooms would refuse honest joins, and one on branches valid events.

**Tests.** `StateMemoryTest.idleRoomsTakeBoundedHeap` and `undeliveredInvitesTakeBoundedHeap`, and `BranchMemoryTest.mergedBranchesTakeAFewBytesEach`, all expected to fail.

**Cost.** Those tables are rehashed up to four more times as a room grows. The time was not measured.
