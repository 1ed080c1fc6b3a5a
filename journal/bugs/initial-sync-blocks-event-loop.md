# An initial `/sync` of a huge state blocked the event loop

Left by the fix for [state events](state-events-exhaust-heap.md), which made it slower. A real server with default options held 240,000 state keys in one room.
During each of three initial syncs after a restart, another user's send to another room waited up to 1.3, 0.6 and 0.8 s. With `-Xmx80m`, the first sync took 5.8 s.

**Cause.** `StateUpdate` decoded every event of the state twice in one task, although a response holds only 1 MiB of it. Each later response visited the whole state again.

**Wrong guess.** Stopping at 1 MiB seemed to need a second index, because the state is stored by key. Its set of event indexes already is in log order.

**Fix.** `RoomState.selectEvents` filters that set by one byte for each event, which is kept in the heap, and decodes an event only when it is read. A response finds its start by binary search and stops at 1 MiB.
Four other passes over the whole state ran in the same request: two for seals, the room summary and the membership index. The first three use the same byte; the last is skipped for a large room at the start.

**Remains.** The filter is linear, but reads no page. After a rollback or a rejoin, the search for dropped keys still decodes every state event, and a room with a declined invite decodes its invites.

**Test.** `LargeEventTest.workOfAnInitialSyncDoesNotGrowWithTheState`. Before the fix it counted 2,952 page transfers for 9,000 keys, and 303 for 1,500.
