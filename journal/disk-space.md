# Freeing disk space without a new format

At 400 events a second a 32 GB card is full after about four days. Leaving a room freed nothing, a purge needed as much free space as the data, and nothing warned before sends were refused.
[epochs.md](epochs.md) has the design for the rest.

## A purge in bounded space

The data is in three kinds of files. RocksDB already compacts tables 200 MiB at a time. The value log and the blob files are written in the order of time, and were rewritten in the order of keys, so no old file was free before the end.

| Option | Outcome |
|---|---|
| Scan all keys once for each value file | Not built: 500 scans of 32 GB. One scan now groups the keys by file, in 4 MiB of heap |
| Compact ranges of keys, with all their blobs | Not built. A flushed blob file has keys of every room, and a table of 8 MiB can refer to gigabytes |
| A full compaction for each window of blob files | Not built: 100 rewrites of all tables for 25 GB and a window of 256 MiB |
| No blob files | Not built. Every compaction would rewrite the events |
| Compact all tables once. Then rewrite the table that refers to the oldest blob file, and move only the blobs of a window of the oldest | **Built.** The window is a quarter of the free space, so an empty disk takes one round |

1,447 MiB in 200 rooms, a third in each kind of file, beside a synchronous write every 10 ms. One run each on a loaded machine:

| Purge | Free space that it demands | Peak of extra space; of its mirror | Time | Slowest write |
|---|---|---|---|---|
| Before | 1,543 MiB | 656; 620 MiB | 12.4 s | 132 ms |
| Now, on an empty disk | 352 MiB | 525; 526 MiB | 12.1 s | 95 ms |
| Now, with the window for 352 MiB of free space | 352 MiB | 194; 276 MiB | 16.0 s | 76 ms |

The last row sets the window, and did not run on a full file system, where the mirror would be dropped first. The stop at 96 MiB is untested for the same reason.
The Java API does not say which blob file a table needs, so `TableRewriter` reads the property `rocksdb.sstables`. If its format changes, the purge fails and does not skip a file.

## Days left

The size of the database was the first idea for the sample. But uploads, logs and backups fill the same disk, so the sample is the available space. The mirror counts as available: otherwise the estimate is half of the truth, and jumps when the mirror yields.
Samples are hours of running time, so no clock enters. A week's rate alone would miss a surge, and a day's alone would be too low after a quiet day.

## Forgotten rooms

The guess was that a left room serves only its former members. Other servers need it too, and each such use became a condition in [docs/reference/disk-space.md](../docs/reference/disk-space.md) or a part of the tombstone.

| Fault of a plain deletion | Design |
|---|---|
| The next start takes the room for lost, fetches it and reports a data loss | The tombstone is in the server log. A peer's list causes a fetch only if it takes the server for joined, and proves no loss |
| A new copy passes through the old join. An interrupted fetch then shows the user as joined, and a send forks the chain | `Room.awaitsOwnEvents` hides local members, stops all writers and keeps the room out of sync tokens |
| The returning join locks its account as that of an earlier holder | A copy with a tombstone reports no returned events |
| A departed origin that lacks the room never confirms a redaction | The tombstone names the top-level servers |
| A device that missed the leave lists the room for ever | `DeletedMemberships`. Only the test on real servers showed this |
| A bundle with a new invite omits the history that the server once held | It carries the whole room for a former member, also if that still holds it |

With two real servers and 10,000 messages of 1.3 kB, the data directory shrank from 37 MB to 0.4 MB, and a rejoin took 0.8 s. The peer ran data format 6. A current peer, now alone in the room, then copied it back as 10 MB of its server log.
That run also showed that a request of format 6 does not prove its event's room, so a deletion now needs a top-level server of this release.

A stale or hostile member can make the server fetch the room again, once in each quarantine. Ignoring such lists after an own leave would stop that, but a backup with an outdated tombstone would then lose a joined room.

Deleting at once was rejected. Within the longest outage a kick may be canceled and a member may still lack the leave, and the quarantine is already the operator's figure for that.

The main gap is that one upload keeps its whole room. Other servers only cache a file, so no receipt could show that it is safe, and the right to it is checked against the citing event and the state.
Once messages can be evicted, such a room can keep only its state and those events.
