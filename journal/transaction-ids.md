# Transaction IDs and the send path

## Problem

A repeated send must return the first event, also after a crash, and the sender's device must see its ID in
`unsigned.transaction_id`. That is two maps, ID to event and event to ID, on the hottest write path. The target was well over
5,000 confirmed sends a second on one core.

## Options

1. **Two rows a send, written in the task that appends the event (chosen).** The store commits a task atomically, so they need
   no log or sync of their own. The key is a device number, the room number, the endpoint and the ID. IDs never expire.
2. **No transaction IDs (measured as the floor).** The same build without the look-up and the two writes.
3. **One row a send and a window of recent IDs in the heap (not built).** It would save the look-up and one write. But a phone that
   retries after days offline would send a duplicate, and the window needs reloading at start-up. The floor shows what it could gain at most.

`scripts/benchmark-send.sh 64 10 3`, alternately, with the C2 compiler on and a host load average of 25 to 44 on 32 cores.
Each cell is a server's cold run, then its two warm runs.

| Round | Two rows: sends/s | CPU µs | None: sends/s | CPU µs |
|---|---|---|---|---|
| 1 | 6,025; 11,780, 10,511 | 164; 82, 85 | 6,412; 15,904, 14,333 | 154; 58, 64 |
| 2 | 7,137; 12,270, 12,628 | 139; 78, 71 | 8,330; 14,093, 11,980 | 118; 64, 76 |
| 3 | 6,575; 9,318, 10,569 | 147; 95, 80 | 8,296; 15,656, 19,000 | 118; 60, 50 |

Warm medians are 81 and 62 µs, so the IDs cost about 19 µs, or a quarter of a send. My guess had been 2 to 3 µs a write and a
nearly free miss in a Bloom filter. That was wrong: in the profile the miss alone is 8.8% of the process. The benchmark's random IDs
are a hard case for the memtable; real clients mostly count upward, which I did not measure.

I kept option 1. It passes the target twice over, and has no age at which a retry becomes a duplicate.

## Where the rest goes

One warm profile at 98 µs a send (async-profiler, share of the process):

| Part | % |
|---|---|
| Commit thread (RocksDB batch and sync) | 18.8 |
| `send` and `recv` system calls | 15.8 |
| Ed25519 signature | 11.3 |
| Transaction look-up | 8.8 |
| Flush and compaction | 7.2 |
| Hashing, authorization and append | 6.8 |
| HTTP decoding and encoding | 4.9 |
| JSON validation and compaction | 1.9 |
| Token hash and look-up | 1.4 |

I had expected to need a streaming JSON validator. Building a tree and writing it again costs 1.9%, so there is none.

With one connection a send costs 450 to 510 µs of CPU and takes 0.6 ms, because nothing shares its commit.

The server later changed to the C1 compiler only. That removed the slow first run: 10,685, 11,506, 8,845; 9,823, 9,653, 9,372;
8,661, 5,237, 5,224 sends a second. I did not find the cause of the last two; other work was running on the machine.

Those nine runs took 10 s each on three fresh servers, pinned to one core and loaded from 64 connections, without peers or syncing clients, on a shared 32-core AMD EPYC virtual machine at a load average of 14 to 21.

| | Median | Range |
|---|---|---|
| Confirmed sends a second | 9,372 | 5,224 to 11,506 |
| CPU time a send | 102 µs | 84 to 167 |
| Confirmation, p99 | 25 ms | 15 to 55; above 30 only in a server's first 10 s |
