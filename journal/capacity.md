# Capacity of one server

**Problem.** Find the highest load with a confirm p99 of at most 20 ms and a delivery p99 of at most 50 ms. The aims are 5,000
sends a second and 5,000 syncing clients. **No measured load met both limits**, on a shared host and disk with unpinned servers.

## Figures

`scenarios/capacity`, one run each; the send runs lasted 20 s. Rates are those of one server, which imports as many events as it sends.

| Load | Confirm p50, p99, ms | Delivery p50, p99, ms | Host CPU |
|---|---|---|---|
| 500 sends a second | 2.6, 44 | 4.9, 65 | 55% |
| | 7.8, 37 | 14, 52 | 87% |
| 1,000 | 13, 145 | 21, 149 | 91% |
| 2,000 | 4.6, 86 | 12, 156 | 48% |
| | 14, 114 | 27, 183 | 85% |
| 3,000 | 43, 565 | 74, 661 | 90% |
| 5,000, not sustained | 320, 5,677 | 459, 5,714 | 47% |
| | 6,423, 19,153 | 6,447, 19,153 | 90% |
| 5,000 clients, 500 deliveries a second | 5.0, 27 | 10, 38 | 49% |
| | 8.0, 29 | 14, 62 | 87% |
| 1,250 | 7.9, 76 | 14, 158 | 87% |
| 2,500 | 10, 71 | 20, 187 | 89% |
| 5,000 | 9.6, 215 | 21, 271 | 37% |
| | 14, 197 | 34, 299 | 88% |

Peak resident memory was at most 227 MiB. Without the warm-up fill, confirm p99 at 500 sends a second was 866 ms.

Full collections alone break the limits at the higher loads. At 5,000 sends a second one of 70–110 ms runs every 1.5 s. With 5,000
deliveries a second one of 200–250 ms runs every 8 s. Even at 500 sends a second, one of 100 ms fell into the 20 s.

## Options tried for 5,000 clients

At 5,000 deliveries a second and 80–94% host CPU, without the warm-up. CPU is that of both servers in 30 s.

| Version | Confirm p99, ms | Delivery p99, ms | CPU, s | Peak MiB |
|---|---|---|---|---|
| Before, with a profiler | 274 | 357 | 59 | 261 |
| Skip unchanged rooms, no streams on the path, keep empty sets of polls, release a waiting request's headers (**chosen**) | 217 | 288 | 51 | 226 |
| and `-XX:SurvivorRatio=2 -XX:TargetSurvivorRatio=95` | 197 | 297 | 50 | 222 |
| G1 with a pause goal of 10 ms | 127 | 409 | 59 | 301 |
| Generational Shenandoah, `-Xmx128m` | 89 | 539 | 71 | 255 |

- The observer is in 200 rooms, and each of its syncs planned all of them twice. Skipping those whose cursor is current took
  `SyncBatch`'s constructor from 23% to 10% of the profile. The skip applies only while the stream of receipts and account data has
  not advanced, so clients that send receipts will seldom get it. That needs a stream position for each room.
- I expected larger survivor spaces to end promotion. About 0.5 MB of each 12 MB was still promoted.
- The concurrent collectors shorten pauses, but need more than one core or more than 256 MiB, and delivery gets worse.

The rest of the profile is flat. Next: reuse the objects of a waiting request for each connection, so that nothing is promoted.
