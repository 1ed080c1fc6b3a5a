# Events with many old parents stalled the server

- **Found by** the developer of the history order, with `OrderBenchmark`: 20,000 events with 60 old parents each were still importing after ten minutes.
- **Cause.** Each parent had its own scan of two index buckets and loaded its segment twice: to confirm the ID, and again for its frontier. The second load ran in the
  authorization, whose budget did not count it. Parents among the latest 520,000 events were neither charged nor sliced. The search for duplicates, one look-up for each event of a fork, had no slices either.
- **Fix.** `ReferenceResolver` takes all of a pack's parents through the index in bucket order, and then through the log in position order. It reads the frontier with the ID.
  Each bucket and segment is read once for a pack, charged to the peer, in slices of 10 ms of counted work, before the pack holds its room. The search for duplicates has slices of 256 look-ups.
- **Tests.** `OldParentsTest`: `packReadsTheRoomOnceInBoundedSlicesBetweenWhichSendsProceed`, `segmentsOfRecentParentsAreChargedAndLoadedInSlices`, `longForkIsSearchedInSlicesBetweenWhichSendsProceed`.
- **Cost.** No change of format or protocol. Loads of segments are now charged to honest peers too.

5,000 such events on top of 4,600,000, in packs of 65, on RocksDB, on a shared 32-core machine at a load average near 20. One run before, four after:

| | Before | After |
|---|---|---|
| CPU of the event loop | 113 s | 37 to 40 s |
| Longest slice of look-ups | 139 ms | 37 to 57 ms |
| Longest verification and commit, without slices | 439 ms | 2 to 4 ms |
| Bytes read for a parent in `OldParentsTest`, among 262,144 events | 60 kB | 4.7 kB |

## Still open

- A parent's cost grows with the room until it has a segment and a bucket to itself, because the smallest stored value that confirms an ID holds 256 rows. `costOfAnOldParentDoesNotGrowWithTheRoom`
  permits 4 kB and is expected to fail. A copy of each ID and frontier in small values would pass it. That was not built: it adds 36 bytes to every event of every room, to cut a cost that the hostile peer's share already bounds.
- `PackBuilder` reads the IDs of a pack's parents in one slice. That is at most one pass over the log's segments. It was not measured.
