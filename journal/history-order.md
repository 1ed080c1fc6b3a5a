# The history order

## Problem

`/messages` must serve the topological order that always takes the ready event with the least (timestamp, ID). A room has up to
4,000,000 events in a 144 MiB heap, a heal ingests 200,000 events in about a second and must not pay for the order, and a hostile
origin chooses its timestamps and parents freely.

## Options

Only the last was built. The others were rejected on paper, for the reasons given.

| Option | Why not |
|---|---|
| Kahn's algorithm for each request | Reads the whole log for a page. It remains as the tests' reference |
| Store keys sorted by (timestamp, ID) | Wrong as soon as a child is older than its parent, which one fast clock causes |
| Keys sorted by the greatest key among an event's ancestors | Orders the groups, but not inside one. One event dated 3000 puts all later history in one group. Nesting keys fixes that, but falling timestamps make a key as long as the chain |
| Merge the log's sorted runs while reading | No index, and fast with correct clocks. A hostile origin makes as many runs as events, and every request pays |
| Fractional labels as store keys | One write an event, and relabeling when 200,000 events go into one interval |
| **A list of blocks, and a map from position to block** | Chosen |

A block holds 512 keys. The heap has one summary a block (greatest key, position range), so the search for "the first later event with
a greater key" skips blocks without reading them. An insertion reads one map page for each parent and one or two blocks, whatever the
timestamp. The index takes 20 bytes an event before the store compresses it.

Nothing runs at ingest. A request indexes the backlog in slices of 4,096 events or 128 pages, and a timer does so once a minute. The
timer's threshold was 100,000 events at first. It is now 4,096, because hostile events cost far more to index than ordinary ones, and
the first reader would have waited for all of them.

Tokens name an event and a side, not an index, so they need no maintenance.

## Measurements

`OrderBenchmark 4000000`, RocksDB, `-Xmx144m`, 150 origins, one run, on a shared 32-core machine at a load average near 50. CPU time is
that of the event loop. The other columns are wall time, and their tails include waiting for a core. A page is 100 events from a random
point, with their rows read.

| Case | Events | CPU an event | Slice p50, max | Page p50, p99 |
|---|---|---|---|---|
| Correct clocks | 4,000,004 | 0.89 µs | 2.5, 88 ms | 0.27, 3.8 ms |
| Own side of a split | 200,000 | 0.89 µs | 3.5, 9.3 ms | 0.15, 0.88 ms |
| The other side, interleaved with it | 200,000 | 1.49 µs | 6.6, 74 ms | 0.17, 0.59 ms |
| Clocks up to 150 minutes apart | 200,000 | 0.71 µs | 2.7, 64 ms | 0.16, 0.52 ms |

Loading the summaries of 4,600,000 events took 8.5 ms. A second run with 400,000 events gave 0.93, 0.83, 1.50 and 0.80 µs.

That run also added 5,000 events with random timestamps and 60 old parents each. Indexing them cost 411 µs an event, once, in slices of at most
3.3 ms, and pages afterwards took 0.25 ms (p99 0.94 ms) as before.

A wrong guess: the hostile case was expected to stress this index. With 20,000 such events on top of 4,600,000, the benchmark was
stopped after about ten minutes, still *importing* them: each old parent costs a look-up by ID in the store.
