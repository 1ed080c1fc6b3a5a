# An initial `/sync` of a huge state blocks the event loop (open)

Left by the fix for [state events](bug-state-events-exhaust-heap.md), which made it slower. A real server with default options held 240,000 state keys in one room.
During each of three initial syncs after a restart, another user's send to another room waited up to 1.3, 0.6 and 0.8 s. With `-Xmx80m`, the first sync took 5.8 s.

**Cause.** `StateUpdate` decodes every event of the state twice in one task, although a response holds only 1 MiB of it. Each later response visits the whole state again.

**Not built.** Stopping at 1 MiB needs the state in log order, but it is stored by key. Slicing needs a state update that survives changes of the room between its slices.

**Test.** `LargeEventTest.workOfAnInitialSyncDoesNotGrowWithTheState`, expected to fail: 2,952 page transfers for 9,000 keys, and 303 for 1,500.
