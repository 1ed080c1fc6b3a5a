# Reusing the verdict on a sender's messages

## Problem

An import authorizes a sender's message once for each frontier. A gap with a state change every 500 events has a new frontier that often, so each active sender is checked again,
and each pack looks up each sender's key in paged tables. In a heal of 32 servers, authorization and state took 2.0 of 13 µs an event.

`IngestBenchmark` hid part of a real gap's cost: its room had version `12`, and its only state changes were joins. It now has the newest version and a kick every 2,000 events.
A pack keeps a signature of each active chain at each kick, so signatures take 21% of that import, hashing 19%, authorization 20% and the append 8%.

## Options

200,000 events of 75 origins, six rounds in each of three alternating runs, on one core of a busy machine. The time of a round varied from 5.0 to 10.3 µs an event, which hides
any of these gains. So the table gives profile samples relative to those of hashing, which no option changes.

| Option | Authorizing messages | All authorization |
|---|---|---|
| Unchanged | 0.35, 0.34, 0.38 | 0.96, 1.05, 1.13 |
| A second, cached implementation of the rule for messages, and a cache of users' keys | 0.23, 0.21, 0.20 | 0.89, 0.90, 0.91 |
| **Reuse the verdict while the member event and the levels are the same (`MessageBasis`), and that cache** | 0.22, 0.28, 0.29 | 0.82, 0.95, 1.02 |

The chosen option gains about 3% of an import, and the other 4%. It keeps the rule in `AuthRules` alone, where the other would have to follow each later change of it.

The prototype's cache of keys was indexed by room number, and scanned all 4,096 entries at each rejected state event. A salvage opens a second graph with the same number. Each table now has a scope of its own, which a truncation replaces.

## The import after that, and why it has no columnar path

At `f5604518` the benchmark took 4.1 to 5.6 µs an event in five warm rounds and 6.0 cold, under a profiler on a busy AMD EPYC core, for a roofline of 2.3. That is the range of the columnar prototype, which ran on a slower machine and omitted forks, erasures and RocksDB.

| Part | Share of the import | With columns |
|---|---|---|
| IDs | 32% | The same |
| Signatures | 15% | The same |
| State events, frontiers and resolution | 20% | The same |
| Messages' verdicts | 10% | About half |
| Rows, the ID index and listeners | 15% | About a third |
| Decoding and the rest | 8% | About half |

So columns would save a fifth of the import, by this estimate. In a heal of 400 servers the import without its signatures took 12% of the CPU time, which leaves a gain of under 3% for a second importer and a second row format. It was not built.

In `heal-pair` the import has 37% of a pinned core's samples. The rest goes to the client's `/sync` and the search index (23%), the compiler (10%), commits (7%) and collections (6%); that window also covers a moment after the heal.
