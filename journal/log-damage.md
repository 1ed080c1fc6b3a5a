# Knowing that confirmed writes are gone

## Problem

At 9055715, one flipped bit in a record's length made RocksDB take the rest of the write-ahead log for an interrupted write. `weft verify`
exited 0 and deleted the log, and the next start served 10 of 40 messages. A log alone cannot show that its end is missing.

## Options

1. **Parse the log for a valid record after an invalid one.** It misses truncation and a zeroed end, and a power loss can leave the same pattern
   in unconfirmed writes. It is kept for `weft verify` and for directories without a marker.
2. **A synced marker of the last confirmed write.** Exact, but it doubles the time of a commit.
3. **The same marker without its own sync (chosen).** It is written after the log's sync, so it can lag but never lead. It lags only after a power loss.

A loop of 400-byte appends with `fdatasync` on ext4, µs a commit, three alternating runs at a load average of 16:

| No marker | Unsynced marker | Synced marker |
|---|---|---|
| 495, 563, 532 | 511, 551, 590 | 961, 1,027, 1,141 |

A crash during a flush leaves two logs. If the first is short, a replay of the second reaches the marker's number with a gap before it.
RocksDB's `track_and_verify_wals`, which it calls experimental, stops the replay there (`LogDamageTest`). I had not expected that it also refuses a
directory without any log, so it is off for that case. 49 process crashes during writes and purges gave no false report; none of them left two logs.

Verification opens the database read-only. A backup has no marker, so a start on a copied backup is recognized without `weft restore`.
