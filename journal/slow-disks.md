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

## What remains

- **A purge misses 1 s.** A second run took 1.7 s, and `strace` showed two causes. RocksDB's `bytes_per_sync` leaves the last MiB of each file to its final sync, which takes 0.5 s. Direct I/O would avoid that, but the mirror would then read each file from the disk. And one sync of the log took 1.1 s by itself, probably for earlier writes that nobody had waited for. A purge that rewrites only what holds erased data would make it rare.
- **A heal delays a confirmation by 4.7 s**, as before. A commit holds up to 4 MiB of imported events, and a confirmation waits for up to three. The import of gaps should pause while more than about 100 ms of writes are pending.

## Bytes written for a live event

With one client and 100 remote events a second, a server writes 4.8 kB an event in 12 syncs a second. At 30 a second nothing is batched, and it writes 17 kB. The cost is that of a sync, measured on the same file system with a plain file:

| File | Bytes written to the device for 400; 4,500 bytes | Flushes |
|---|---|---|
| Appended, as RocksDB's log is | 17,600; 29,100 | 2 |
| Allocated with `fallocate` | 16,800; 20,900 | 2 |
| Overwritten in place | 4,500; 8,600 | 1 |

So `fallocate` would give about 3.9 kB an event, and miss the target of 3. A ring file that is overwritten in place would give about 1.5, and halve a confirmation on an SD card. It is not built, because the mirror, the purge and the checks of the log assume append-only files.

## Joins

Three failed joins of a room of 270 MB filled a disk of 320 MiB for good, because a purge needs free space. No message gives the size of a history in bytes, and one would not help with earlier releases.
So `JoinSpace` extrapolates it from the first 4 MiB and the source's count of events. The same join now fails in 0.8 s. It takes 39 MiB until the next purge, and its repetitions take nothing.
That sample refused a history of 40 MiB on a disk with 561 MiB free, because 200 long events preceded 60,000 short ones. So it is now also an eighth of the spare space.
