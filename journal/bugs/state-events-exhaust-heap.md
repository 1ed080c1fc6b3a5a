# Small state events exhausted the heap

Recorded while fixing [large power levels events](power-levels-exhaust-heap.md). Each accepted state event kept about 400 bytes in the heap, on every member's server.

## Cause

Events, keys, frontiers and the arrays of a resolution were all in the heap, and events pointed to each other, so none could be released. The views added a map entry for each banned user.

## Fix

- Each event is a record of fixed length in pages (`EventRecords`). Keys, frontiers, their hash tables and the working arrays are in pages too. One `PageCache` moves pages to an unlinked file.
- The pages are derived at each start, as the objects were. So no format changes, nothing is migrated, and a read writes nothing to the store. A table of pages in the store would have needed all three.
- A `StateEvent` is decoded on demand and refers to no other. States, and lists of events, hold indexes.
- The views read bans from the state, and one key's history from a list that runs through the records.
- A seal in force took about 700 bytes in its room's view. The view now reads seals from the state through a cache of 32 KiB a room, and their sweeps from the store.
  A change of one seal no longer visits all others. `ProvisionalSeals` keeps indexes instead of decoded events. This part was not run on real servers.

Real servers found what the tests had missed, because those measure only retained heap. The state digest, and the search for reopening joins at each start, held every decoded event at once.
Scans also spent most of their time collecting events that the cache had kept alive, so a full cache now admits one value in 32.

## Measurements

Two real servers with `-Xmx96m` on a shared 32-core machine at a load near 30, one run each. One user sends the events over HTTP. The live heap is from `jcmd GC.class_histogram`.

| Events | Live MiB of origin, peer | Restart and first send |
|---|---|---|
| d310361: 150,000 with distinct keys | 72, 72. The origin ran out of heap at 176,126 | |
| 150,000 with distinct keys | 33, 32 | |
| 600,000 with distinct keys | 42, 39 | 21 to 23 s, before the admission rule |
| 750,000 with one key | 35, 32 | Not run |
| 400,000 display names | 33, 30 | 4 to 5 s |
| 400,000 power levels | 57, 30 | 5 to 7 s |
| 400,000 bans of invented users of the peer | 62, 38 | 10 s |

During those loads, a send to another room on the peer took at most 0.13 s.

## Tests

`StateMemoryTest`, `TemporaryHeapTest` (the digest and the search, in a process with a full heap), `PagedCollectionsTest` and `TemporarySwapFileTest`. `StateGraphPropertyTest` compares with the reference under a cache of 512 bytes in half of its runs.

## Cost

- `StateBenchmark` with the C1 compiler takes 1.2 to 2 times as long, with equal digests. The work counter charges for decoding and page transfers, but not for that slowdown.
- A task that reads a whole state beyond the caches takes a few microseconds a key, and is not sliced. A first `/sync` after a start took 5.8 s for 240,000 keys at `-Xmx80m`, sampled with `jstack`; d310361 took 1.6 s for 400,000 at `-Xmx512m`.
- In a room that has had a seal, each shown event costs two lookups in the paged state keys.
- The swap file takes about 120 bytes an event, and more for keys. On a low disk the pages stay in the heap.

## Still open

The heap is far smaller, but not constant. [limits.md](../../docs/reference/limits.md#not-limited) lists what still grows.

- A provisional seal takes about 40 bytes in `ProvisionalSeals`, and about 150 on a server that may lift it (both estimated). `AutoSealPolicy` visits all of them after each change of the state.
- [Rooms, branches, undelivered invites and removals](rooms-exceed-memory.md), and the time of [an initial `/sync`](initial-sync-blocks-event-loop.md).
- One resolution's conflicted events, and the repair of a lost revocation in a key with a long history. Neither was measured.

A limit that stops fetching a room when the heap is low would cover them all. It was not built: it would split an honest room on a busy server, and valid events are never refused.
