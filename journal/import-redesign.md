# Cutting the CPU of a heal by a quarter

**Problem.** At `d435927`, `heal-pair` took 1.0–1.7 s for a target of 1.0, `heal-150` with a core a server 3.9–5.0 s for 2.5, and a confirmation in a heal up to 400 ms for 50.

## Timeline and floors

In `heal-150` on separate machines, servers reconnected after 0.06 s and had their first pack after 0.4–0.6 s. They then imported at 14.5 µs an event, without duplicates.
The slowest were relays with up to ten children, and their subtrees. In `heal-pair` the first pack arrives after 0.15 s, and the core is then busy to the end.

CPU ms of one pinned server of `heal-pair`, from one profile of each version on a busy host. The host was busier and the sampling denser for *before*, so compare shares, not totals.
*After* lacks the rarer resolutions and the new training, and includes a separate rewrite of the TLS layer. Floors are estimates.

| Work | Before | After | Floor | Basis of the floor |
|---|---|---|---|---|
| Decoding and IDs | 255 | 210 | 90 | The SHA instructions and zstd |
| Checks, authorization, rows and indexes | 270 | 155 | 60 | One pass that writes 60 bytes an event |
| Commits and flushes | 200 | 95 | 40 | One write and sync of 22 MB |
| Resolving the current state | 100 | 80 | 2 | Once |
| Serving, TLS and sockets | 290 | 120 | 30 | AES and two copies of 7 MB each way |
| Young collections | 80 | 55 | 0 | |
| The compiler, partly caused by the profiler | 310 | 145 | 0 | |
| The client, the probe and the rest | 280 | 220 | | |

## Designs

`IngestBenchmark` with 8 origins and one parent an event (*chain*), and with 75 origins and 21 parents (*wide*). Variants ran at once on rotating cores, three times, which cancels
most of the host's noise. Gains are of the warm CPU, which was 2.2–2.9 and 5.2–7.4 µs an event at `d435927`.

| Design | Gain by itself | Kept |
|---|---|---|
| A value log for large batches | Chain −12%, wide −4% | Yes |
| IDs in one array, tips only for a chain's last row, one copy of a segment, and a smaller ID table that splits in steps (not measured apart) | Chain −5%, wide −4%. No stall of 30 ms every 131,072 events | Yes |
| `-XX:C1InlineStackLimit=20` | −2 to −3% | Yes |
| The JDK's SHA-256 under C2 | Chain −3%, wide −0.5% | Yes |
| Read rights and memberships resolved every 200 ms of a catch-up, not after each pack | 80 → about 40 ms in profiles of `heal-pair`. Requests still resolve | Yes |
| Signatures verified in the hashing slices, which are shorter | With all of the above, confirm p99 61–75 → 48–70 ms on four pinned servers | Yes |
| A poll interval of 8 ms instead of 20 | Confirm p99 48–70 → 40–48 ms there | No: a live event costs more. Clients' sockets are polled separately instead |
| `-XX:Tier0ProfileDelayFactor=1` | Not measured by itself. HotSpot's source shows that a method which the training called but did not compile otherwise needs 20,000 calls | Yes |
| Training the cache on a heal | `heal-pair` took 0.92, 1.00 and 1.06 CPU-seconds against 1.08, 1.14 and 1.06, on a busy host. The cache grows by 1.6 MiB | Yes |
| `-XX:+AOTCompileEagerly` with that training | `heal-pair` 0.86 → 0.64 CPU-seconds, one run | No: every start compiles for 2 s more, and a server with live traffic has compiled most of it |
| C2 for events and codecs; for all of `core` | Up to −15% after seven rounds, but a first import takes 1.5 to 2.5; 2.5 to 4 times as long | No |
| Transparent huge pages | −2 to −4% | No: young collections took longer on real servers, in one run |
| `SurvivorRatio=4`; with a young generation of 32 MiB | Young pauses −26%; −40% over a run, on two servers each | No: more promotion with the first, and too small an old generation for large federations with the second |

**Wrong guess.** I expected the objects of an event to matter most. Removing a third of them gained 5%.

Rejected on paper: ingesting table files into RocksDB, which flushes the memtable for each batch; writing without its log, which needs a flush for each confirmation;
and packs of 8,192 events, which halve the signatures but exceed the wire's weight limit.

### The value log

RocksDB wrote each large value to its log and again to a blob file, and its portable build computes CRC-32C in software, also on each read. A value is now appended once,
with the JDK's hardware checksum, and synced before the batch that refers to it. That costs a second sync, so small batches do not use it. The data format became 5.
Besides `ValueLogTest`, `power-loss` with a fill of 80,000 events and four servers cut off 0.45 s into the heal had no violation.

### SHA-256

Nanoseconds for 115, 200 and 850 bytes, the best of 15 rounds:

| Call | C1 | C2 |
|---|---|---|
| The provider's private function | 235, 355, 729 | 176, 253, 676 |
| The provider's `MessageDigest` | 368, 701, 1,967 | 177, 262, 694 |
| The system's OpenSSL by downcalls, which take 160 ms to link | 249, 376, 724 | 120, 204, 624 |
| The JDK's `MessageDigest` | 1,015, 1,928, 6,527 | **122, 201, 629** |

Compiler directives permit C2 for two classes only. Alone they leave all other warm code in C1's profiling tier, which made a warm import 50% slower. With C2's thresholds at zero,
the interpreter asks for C2, is refused, and gets plain C1 code: a server had 7,391 such methods and 11 from C2. This depends on HotSpot's policy, so check
`-Xlog:jit+compilation` after a change of the Java version. A processor without SHA instructions now hashes in compiled Java, which I did not measure.

**Cost.** C2 and the options above take about 4.5 MiB of resident memory. Training under C2 added 3.5 MiB to the cache, which a run of 100 servers revealed; the training now uses C1 and leaves the digest uncompiled.

## Results

`d435927` and `238d722`, which has other changes too, alternated on an idle machine with 32 cores, with the commands of [performance.md](../docs/performance.md). The latter still trained under C2.

| Scenario | Version | Heal, s | CPU, s | Clients, s | Peak MiB |
|---|---|---|---|---|---|
| `heal-pair`, one core | Before | 1.22, 1.24, 1.03 | 1.14, 1.05, 0.89 | 2.3 | 208–222 |
| | After | 0.88, 0.97, **1.17** | 0.76, 0.86, 1.06 | 1.7–1.9 | 222–223 |
| `heal-pair`, four cores | Before | 0.92, 0.74, 0.69 | 1.09–1.22 | 1.7–2.0 | 211–224 |
| | After | 0.60, 0.52, 0.58 | 0.78–0.80 | 1.3–1.6 | 223–233 |
| `heal-150`, one machine | Before | 17.9, 13.7, 13.9 | 3.43, 2.72, 2.76 | 22–32 | 229–241 |
| | After | **12.7, 11.7, 13.8** | 2.52, 2.31, 2.71 | 19–22 | 236–247 |

`heal-150` on separate machines took **3.13 s** at `9c44c4d` against 3.92, one run each, with a confirm p99 of **155 ms** against 102.

## What remains

Shares of that run's profile: hashing 14%, signatures 11%, commits 10%, clients 10%, appending 9%, authorization 7% and collections 6%.

- Signatures and the SHA instructions are fixed by the format: 75 signatures a pack, and 15 blocks an event.
- The first pack arrived after 0.75 s, which is more than the distance to the target.
- On one machine, a server that has the gap renders it for its client while others still import. With 24 servers on six cores that took an eighth of the heal.
- Servers with 60 MB of live data still run full collections in a heal.
