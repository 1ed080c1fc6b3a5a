# Group commit and a full disk

**Problem.** One event loop owns all state. Reads must see uncommitted writes, a crash must keep a prefix of whole tasks, and a
confirmation must wait for the disk without making the loop wait.

**Options.** The first two were rejected by reasoning and not built.

| Option | Assessment |
|---|---|
| `WriteBatchWithIndex`, written on the loop in each iteration, synced on a second thread | The loop makes a system call in each iteration and is exposed to RocksDB's write stalls. |
| A sync for every batch | 150 servers on one disk would sync relayed events that nobody waits for. |
| A sorted overlay in the heap; the second thread writes and syncs (**chosen**) | The loop touches the disk only to read. One batch is in flight, and what arrives meanwhile is the next. |

Writes without a waiter are committed every 250 ms or at 512 KiB, unsynced. SIGKILL therefore loses them as a power loss would,
which also makes kill tests stricter. With 4 MiB pending behind a running commit the loop blocks, which bounds memory.

**Measured** in `heal-pair`, one run each: a heal and the client's catch-up cost 0.04 CPU-s on the commit thread and 0.14 s on
RocksDB's threads, of 7.2 s. Values of 4 KiB and more go to blob files. Halving the memtables to 2 MiB raised RocksDB's share
to 0.5–0.8 s, so that was undone. Together with a level-0 trigger of 8 files instead of 4, background CPU for 200,000 live sends
is 0.5–0.6 s; it was 1.0–1.3 s with the trigger at 4, before full segments became single values.

**Failures.** After a failed write the heap holds events that the disk lacks. Undoing them in every component would be a second,
rarely run code path, so the server rebuilds itself from the disk as a restart does, and answers 503 meanwhile. An exception from
the protocol takes the same path, since its task is half done. A reserve of 64 MiB makes the common case, a slowly filling disk,
a plain refusal. `scripts/test-full-disk.sh` tests both. The reserve check notices a filled disk within 250 ms, so the test provokes
a real write failure by exhausting inodes instead.
