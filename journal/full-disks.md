# Freeing a full disk

## Problem

A full disk refused `/leave`, and a purge needed 352 MiB, so only the operator could free space, outside the database. The purge was that large because it rewrote everything: 5.4 GB a day for 8 million events, even without an erasure.
A flood in a joined room also took the last byte from the server's own users.

## A purge that rewrites only dead files

A file is *stale* if it holds a value that was overwritten or deleted. That needs no list of the tables that can hold a text.

| Files | Share of 2 GB | Rule |
|---|---|---|
| Value log | 14% | Stale if the live references cover less than the file. Files now have 16 MiB instead of 64, so that one fits a full disk |
| Blob files | 70% | RocksDB counts each file's garbage while it compacts the tables. The purge writes the live values of a stale file again, and compacts their key ranges |
| Tables | 16% | Compacted to the last level, but a table there that nothing overlaps stays. `max_compaction_bytes` is 24 MiB, so a compaction fits a full disk and skips unchanged stretches |

| Option | Outcome |
|---|---|
| RocksDB's blob collection, as before | It selects only "all files up to an age", so one erasure in a new file rewrites all older ones. It is now off, which also ends its rewriting of the oldest 5% in every compaction |
| Punch holes in dead values | Not built. The mirror would repair them, and a checkpoint shares the inode |
| A table file for each key prefix, to skip the indexes | Not built: up to 60 files and syncs for each compaction |
| Skip a purge without an erasure | Not built. Replaced invites hold texts too, and a federation erases something every day |

Real process, one core, 8.1 million events in 104 rooms, 4 GB with the mirror. One run each, in bytes that the process wrote:

| Purge | Time | Written |
|---|---|---|
| Before, in an earlier run with another history of that size | 66 s | 5.4 GB |
| The first, on a history that was never purged | 199 s | 1,772 MiB |
| After 6,000 more messages in all rooms; after ten more erasures | 14 s; 12 s | 430; 315 MiB |

**What remains** is mostly the tables, twice with the mirror: traffic in every room touches most of them. A purge also still reads every file.

**Wrong guess.** The 199 s were not compaction. After each 256 KiB that the purge read, it searched the mirror for obsolete copies, which lists every file. With that limited to a tenth of the time, a purge after ten erasures took 12 s instead of 44. The first purge was not repeated.

## Levels of free space

`SpaceLevel` replaces one threshold with three. Peers' events stop first, then messages, then the writes that can free space. Messages resume at 72 MiB and not 96: otherwise one compaction in the reserved range would refuse them for good.
While space is short, a forgotten room is deleted without its quarantine. [Deleting at once](disk-space.md#forgotten-rooms) stays rejected elsewhere. Its other conditions hold, and here the alternative is a week without messages.

On an ext4 device of 320 MiB, a peer flooded a joined room. Its events stopped at 94 MiB free, and local sends went on. With a filler file that left 58 MiB, a redaction and `weft erase` removed a text from every file in 2.2 s. Three seconds after `/leave` and `/forget`, 247 MiB were free.

Not solved: a room that no other server holds, or that has an upload of this server, is not deleted, and the status does not say which condition keeps a room. Users in the reserved range see no notice that remote messages have stopped.

## Joins

The estimate used the mean size of all received events, so short first events hid long later ones, and texts that compress well hid their rows. It now extrapolates each quarter of the spare space by itself, in stored bytes.
An eighth, as before, refused a small history again, because a long text now counts twice: in its pack and in its row. A failed join is purged at once, so six joins of 270 MB on a disk of 320 MiB left its 276 MiB free.
