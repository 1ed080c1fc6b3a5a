# The first sync after a large gap

## Problem

After 2,000,000 events a side, the first `/sync` took 11–16 s at 1b6777a5; the target is 2 s. `interop/benchmark_first_sync.py`, in which one local user writes each side, was far worse at 3d96131b: no response within 120 s.

The search for skipped redactions restarted at the client's cursor in every slice. A block of local messages takes 16 KiB, so 2,000 of them exceed the cache of 3 MiB, and each slice decoded them all again. This cause was read from the code, not profiled.

## Changes

All runs shared a 32-core virtual machine with a load average of 30–70.

| Change | Result |
|---|---|
| Remember each block's least redaction target; build the order, the relations and the blocks in one pass; index a server's own side as it arrives | From over 120 s to 2.95 and 3.20 s on the two servers. Measured only together |
| Search an order block from its recent entries, and remember the last dirty page | `OrderBenchmark 10000`, interleaved side, µs an event: 1.77, 1.81, 1.88 before; 1.37, 1.55, 1.60 after. **No visible gain in the request:** 2.89, 2.92, 2.99 and 3.27 s, under a higher load |
| Count ordinary messages by a scan of their bytes | For live traffic, see [change-feed.md](change-feed.md). It replaced a narrower path for local plain text; the runs above precede it |
| Parse no content whose nested objects are all empty | With an empty `m.mentions` in 500,000 messages a side: 2.9–3.3 s before, 1.7–2.2 s after, in two alternating runs on two servers. The later build also had unrelated changes |

The response has 1.4–3.1 kB with gzip, which is 0.03 s at 1 Mbit/s by calculation. No link was emulated.

## What remains

The target is missed. Before the second change, the history order took 75% of the request, and reads of the store, mostly for that order, 23%.

Messages with an empty `m.mentions`, as Element sends them, are not flat. Before the last change, with 1,000,000 of them a side the request took 4.9 s, against 1.5–1.8 s for plain text (that with a profiler, before the second change). Both indexes then read each text. A flag for such rows, set at import, was not tried.
