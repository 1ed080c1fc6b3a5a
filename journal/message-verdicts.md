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
