# Capacity of one server

**Problem.** Find the highest load with a confirm p99 of at most 20 ms and a delivery p99 of at most 50 ms. The aims are 5,000
sends a second and 5,000 syncing clients. In the first round **no measured load met both limits**, on a shared host and disk with unpinned servers.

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

## Second round

The shared host is unfit for these limits: one sample showed 37% of its CPU time stolen. On an idle 32-core machine, aa3e0a4 already met the limits
at 1,000 sends a second. There, with two pinned servers, four scenarios side by side on one disk, windows of 20 s and three alternating
runs, p99 in milliseconds was as follows. No run had a violation. 2c7143c also has new collector options and a faster import.

| Load of each server | Confirm, aa3e0a4 | Confirm, 2c7143c | Delivery, aa3e0a4 | Delivery, 2c7143c | CPU of both, s |
|---|---|---|---|---|---|
| 5,000 clients, 1,250 deliveries a second | 19, 21, 66 | 12, 15, 14 | 31, 28, 142 | 18, 21, 24 | 14–16 to 11 |
| 2,500 | 22, 23, 29 | 13, 13, 15 | 59, 93, 88 | 21, 21, 22 | 23–24 to 17–18 |
| 5,000 | 131, 71, 106 | **14, 13, 16** | 157, 123, 156 | **24, 23, 31** | 34–35 to 25–27 |
| 150 clients in 129 rooms, 400 events a second | 17, 16, 18 | 7, 8, 8 | 38, 32, 37 | 17, 19, 19 | 37–40 to 29–30 |
| 1,000 sends and 1,000 imports a second | 19, 15, 20 | **12, 11, 12** | 31, 28, 41 | **25, 24, 25** | 42–44 to 37–38 |
| 2,000 | 73, 37, 63 | 34, 34, 39 | 119, 69, 109 | 63, 62, 72 | 46–48 to 45–46 |
| 3,000 | 188, 111, 130 | 141, 151, 100 | 457, 296, 304 | 260, 380, 195 | 48 to 47–48 |
| 5,000, not sustained | 9,478, 6,894, 9,798 | 3,645, 6,840, 6,300 | 9,495, 6,906, 9,814 | 3,734, 6,853, 6,398 | 54–57 to 51–54 |

**5,000 clients meet the limits; 5,000 sends a second do not.** A window of 20 s may hold no full collection. One takes about 200 ms with
5,000 connections, so a longer run meets the limits only while they are over 20 s apart, which was not measured. Resident memory was at most 232 MiB.

| Change | Effect by itself, from profiles on the shared host |
|---|---|
| A waiting request keeps no `Request`, timer or set entry. Subscriptions, the timer, the options and the last token live in `SyncUser` | About 330 bytes a request in a class histogram; I had estimated 1,300 before. With the rows below, full collections in a run went from 9 to 5 |
| A response is encoded into one buffer | Encoding went from 5.3% of the process to 1.6% |
| The inbox knows which users have invites; each membership change had cost every user a store scan | 1.2% to nothing |
| Rooms and users carry the stream position of their last receipt and account data | Not measured: the lab's clients send no receipts. With real clients, every sync had planned all rooms |
| At most one response in 10 ms for a user | Not measured apart. Delivery p50 at 1,000 sends a second rose from 4.5–6.0 to 8.4–8.7 ms |
| Pages render into a cache of 768 KiB, apart from history | Not measured apart |

`SyncUser` and `SyncRoom` are plain mutable holders of that state, written by the endpoint and the registry.

I expected promotion to end. It only fell to about 2 MB a second, before the collector's options changed; I attribute the rest to the caches
through which every event passes. Half of a young collection scans the cards that 5,000 long-lived connections dirty.

Tried once each on the shared host, and not adopted: transparent huge pages (7% less CPU), `Unsafe` for Netty (no change), and C2
(delivery was worse in a run of 60 s; it compiles on the same core).

**Sends.** At saturation the profile is flat: the commit thread 11%, import and packs 18%, socket calls 7%, HTTP decoding 6%, collections 6%,
the transaction look-up 5%, signing 4% and JSON 4%. Batches shrink as the load falls, so the core is busy even at 1,000 a second. No single
change would double the rate. About 8% of this scenario's sends are refused first, because moderators remove their senders.

## Third round

At 2,500 sends and 2,500 imports a second, a pinned server used 0.8 of its core on the shared host. Windows of 2.5 s had a confirm p99 of 23 to 37 ms,
or about 100 ms with a full collection, which came every 9.5 s. I suspected two caches whose entries outlive the survivor space: the
rows of all signed events, and every live pack. Both now drop an entry when the next one supersedes it. They were measured only together.

| | Promoted in a young collection, MB | Full collections |
|---|---|---|
| Before | 0.6 | Every 9.5 s, because the heap is full |
| After | 0.13 | After 19 s, by the policy of early collections |

A send interval of 12 or 20 ms changed neither CPU nor latency beyond the noise. **The limits were not shown at 2,500 sends a second**: afterwards, at a load
average of 50, confirm p99 was 43 to 60 ms. Unpinned servers did not sustain 5,000 a second; one window had a p99 of 68 s, whose cause was not traced.
Over 80% of the work is on the event loop, so further cores add little.
