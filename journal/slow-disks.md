# Confirmations on a slow disk

## Problem

On an ext4 loop device with an fsync of 52 ms and 3 MB/s, one user's upload of 30 MiB delayed another's confirmation by 10.7 s. The upload was synced once, at its end. A commit's sync waits behind everything that the device has queued,
and ext4 commits its journal only after the data of other files' new blocks.

## Rule

No bulk writer queues more than a slice of 128 KiB, and it starts none while a commit runs, for up to 100 ms. `Writeback` calls `sync_file_range`, which waits for the slice but costs no flush.
An `fdatasync` of each slice would cost two flushes, 44 ms on that device, as much as the slice itself.

A client sent a message 100 ms after each confirmation. These are single runs on real processes, with a database of 200,000 messages.

| Change | Upload: median; worst confirmation; duration, s | Purge: the same |
|---|---|---|
| None | 1.27; 10.7; 14 | 0.66; 2.4; 18 |
| Slices for uploads, the mirror and RocksDB's files; a purge moves 256 KiB at a time | 0.25; 0.7; 19 | 0.60; 2.4; 56 |
| **Also: slices wait for commits, and a purge waits for its flush without the lock** | 0.10; 0.3; 24 | 0.16; 1.9; 75 |

The purge now takes four times as long beside a steady sender. Part of that is an artifact: the test's kernel keeps dirty pages for 600 s, so the mirror was never written before. With the usual 30 s it is, in bursts.
The mirror's slices are skipped until 10 s after a catch-up, which needs the bandwidth.

## Heals and purges

After that, a heal still delayed a confirmation by 4.7 s, and a purge by 1.9 s. The same test gave these slowest confirmations, in single runs unless several are listed:

| Change, cumulative | Heal, s | Purge, s |
|---|---|---|
| Large packs wait while 512 KiB are pending, or on a slow disk while a large commit runs. The purge [copies less](full-disks.md). Commits use the ring below | 1.05; 0.72 | 1.17; 1.28 |
| RocksDB's files are passed to the device as they are written. Large batches are synced on a slow disk | 0.99 | 0.87 |
| A disk counts as slow until its first large commit. Large packs also wait for a flush | 0.50; 0.67 | 0.70; 0.82 |

The heal takes 12 s instead of 10, and the purge 8 to 11 s instead of 75.

`bytes_per_sync` leaves the last MiB of each file to its final sync, which takes 0.5 s there, and a flush has two files. Direct I/O would have cost every server its page cache. The listener for file writes runs on RocksDB's own thread, so it can wait for each slice.
It always reports the offset 0, so the first version passed the same slice again and gained nothing. It does not yield to commits, because a commit may be waiting for that flush.

## What remains

The final code, with both servers and the emulated device on two cores in three runs, and on one core in a fourth:

| Slowest confirmation, s | Two cores | One core |
|---|---|---|
| Heal | 0.6; 0.6; 0.7 | 0.6 |
| Purge | 0.7; 0.8; 0.7 | 0.9 |
| Upload | 0.8; 0.7; 0.9 | **1.8** |

An upload is worse than the 0.3 s above, and three earlier runs on one core took 1.7 to 2.1 s too. It now follows a short purge, so it overlaps the mirror's backlog and the end of the compaction deferral.
Making the upload's copy wait for the backlog, and ending the deferral outside a commit, did not remove the peak. `strace` shows one sync of a new log that takes 1.3 s at the start of a flush. What queues about 3 MB then is not known.

## Scenarios

One run each, on two cores, with 200,000 events of which half are reactions, thread replies, mentions and edits:

| File in `scenarios/capacity` | Heal, s | Clients show the newest message, s after their server | Other rooms in the heal |
|---|---|---|---|
| `partial-views.json`: 1,000 clients with keywords, 933 of them measured | 4.9 | 0.15 | Confirm p99 112 ms; delivery p99 4.3 s |
| `sd-card.json`, before imports waited for flushes | 26.9 | 0.21 | Confirm p99 790 ms, at most 1,038; delivery p99 2.0 s |

Those deliveries are to the observer, which also reads the whole gap. In another test, a reader outside the healed room had a p99 of 456 ms, and the slowest of 1,000 clients, half with sliding sync, followed its server by 3.7 s.
The runner finds the newest message with `/messages`, which may help the server by building its history order.

## Bytes written for a live event

With one client and 100 remote events a second, a server writes 4.8 kB an event in 12 syncs a second. At 30 a second nothing is batched, and it writes 17 kB. The cost is that of a sync, measured on the same file system with a plain file:

| File | Bytes written to the device for 400; 4,500 bytes | Flushes |
|---|---|---|
| Appended, as RocksDB's log is | 17,600; 29,100 | 2 |
| Allocated with `fallocate` | 16,800; 20,900 | 2 |
| Overwritten in place | 4,500; 8,600 | 1 |

`fallocate` would give about 3.9 kB an event, and miss the target of 3. RocksDB's recycled logs are overwritten in place, but the mirror, the purge and the checks of the log rely on its length.

So the log stays as it is, and `SyncRing` holds a copy of its unsynced end, with offsets, in 256 KiB that are overwritten in place. An opening first appends what a power loss has taken, and no other code knows of the ring.
The log itself is synced when the ring is full, for a commit above 16 KiB, and when RocksDB starts a new one. A purge overwrites the ring.

| Single runs | Before | With the ring |
|---|---|---|
| Bytes an event at 100 a second | 4,800 | 1,512; 1,061 |
| At 30 a second | 17,000 | 4,721 |
| An idle confirmation at 22 ms a flush | 56 ms | 32 ms |

Below 50 events a second each is a commit of one page, so only batching, which an idle server must not do, would write less. The runs of 40 s omit purges and most compactions.

## Joins

Three failed joins of a room of 270 MB filled a disk of 320 MiB for good, because a purge needs free space. No message gives the size of a history in bytes, and one would not help with earlier releases.
So `JoinSpace` extrapolates it from the first 4 MiB and the source's count of events. The same join now fails in 0.8 s. It takes 39 MiB until the next purge, and its repetitions take nothing.
That sample refused a history of 40 MiB on a disk with 561 MiB free, because 200 long events preceded 60,000 short ones. So it is now also a share of the spare space. [full-disks.md](full-disks.md#joins) has the later changes.
