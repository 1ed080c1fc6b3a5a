# The CPU of a live event, and its latency

**Problem.** A live event cost about 1,000 µs, for a target of 450, and 300 in a heal. **Both are still missed**, and so are the capacity targets.

## Method

All runs shared a 32-core AMD EPYC virtual machine at a load average of 20 to 70. The measured servers had a core each, through a launcher in
`WEFT_SERVER_RELEASE` that calls `taskset`; the other servers and the runner shared busy cores. CPU is the sum of `/proc/PID/task/*/schedstat` over one step, divided by its events.
Equal runs differ by up to 25%, and p99 by a factor of three. Servers of one run differ by about 5%, so most single changes were compared between servers of one run.

```sh
run="./weft scenario run --no-checker --report report.json"
$run scenarios/capacity/live.json          # first wait 20 s; servers 0-3 in step 2; each sends 41 of 410 events a second
$run scenarios/capacity/live-receive.json  # servers 0-3 in step 3; each sends 6, as in federation
$run scenarios/capacity/sends.json         # load 5000 or 10000, in waits of 4 s
$run scenarios/capacity/clients.json --sync-clients all   # waits of 4 and 20 s
```

## Results

"After" is `72f5ebb`, which also has other changes to the import and the tree. The versions alternated or ran side by side.

| Load | Figure | `d435927` | After |
|---|---|---|---|
| `live.json` | µs an event | 1,123, 996, 894 | 855, 818, 821 |
| | Delivery p50; p99, ms | 23, 14, 18; 116, 34, 87 | 27, 25, 29; 56, 51, 77 |
| The same at `cff942e`, with the final age limit, on a quieter host | µs an event | 954 | 838, 687 |
| | Delivery p50; p99, ms | 11; 20 | 19, 18; 33, 31 |
| `live-receive.json` | µs an event | 820, 819 | 753, 655 |
| The same, forced into a saturated catch-up, before clients were polled apart | µs an event | | 339, 335 |
| 2,500 sends and 2,500 imports a second, one core | Confirm p99 of the median window, ms | 85, 62 | 54, 63 |
| The same at `cff942e`, on a quieter host | | | 28 |
| 5,000 of each, two cores | Confirm p99 of six windows, s | 0.7 rising to 2.0 | 0.6, 0.7, 1.3, 1.0, 0.4, 0.1 |
| 5,000 clients, 5,000 deliveries a second | µs a delivery; delivery p50 and p99, ms | 155; 17, 149 | 153; 21, 231 |
| The same at `cff942e`, on a quieter host | | 141; 10, 100 | 135; 11, 115 |

## Why an event is expensive

Every part of the path, trivial methods included, costs two to three times as much for one event as in a batch. I infer cache misses; the machine has no hardware counters.
I first blamed the core's sleep between events, but a busy loop of idle priority on that core saved only 3%. So the cost follows the number of passes and the code in each.

| Design | Gain by itself | Verdict |
|---|---|---|
| Responses to long polls wait up to 30 ms while their oldest event is young, and share a disk sync (`ResponseBatcher`) | −21%; the median delivery takes 9 ms longer | **Chosen**. The age limit was 30 ms in these runs, and is now 25 |
| The same for all polls, not only those that follow a response | −10% with 5,000 clients, but their median delivery rose from 15 to 32 ms | Dropped (`dd51ea9`) |
| `SSLEngine` with shared buffers and direct socket writes, in place of Netty's TLS handler and frame decoder (`TlsCodec`) | −5 to −7% | **Chosen** |
| Netty may use `Unsafe` | −7% | **Chosen** |
| Transparent huge pages | −2% | Within the noise |
| Polls every 4, 10 or 25 ms at normal load | −1, −17, −36% | Each hop pays that delay |
| Origins release their events at multiples of 20 ms of the wall clock, so that they travel together | −8% | Needs equal clocks, and would give events more parents. Five lines, not committed |
| In a catch-up, polls every 8 ms instead of 20, for faster confirmations | 410 and 510 µs against 337 | No |
| Polls every 6 ms, with peers' bytes decoded every 20 or 50 ms | 420; 368 µs | No |
| Clients polled every 4 ms through a second epoll instance, peers every 20 (`ClientPoller`) | Confirm p99 in a heal 68 to 40 ms, heal 1.9 to 1.7 s; one run each | **Chosen** |
| The sockets of gaps in that instance too | Heals of 1.14 and 1.29 s against 1.12 and 1.32 | Removed (`f1d4fb4`) |

## Distance to the floor

From a profile of `live-receive.json` that adds up to 655 µs. The floors are estimates for a server that wakes for each event.

| Cause | µs | Floor | What would reach it |
|---|---|---|---|
| Signature | 60 | 41 | A call without the JCA's and the provider's wrappers |
| `epoll_wait`, `recv` and `write` | 97 | 90 | Only fewer packets |
| TLS records | 53 | 8 | Native record protection; the JDK does not export its keys |
| Decoding, authorizing and appending, with eight listeners | 106 | 15 | A path for single events |
| Routing, fair queues and relaying | 55 | 10 | |
| `updateLinks` and other timers | 40 | 5 | |
| `/sync`, sends and HTTP | 90 | 25 | |
| Commits | 57 | 30 | A preallocated log |
| Netty's loop, stubs, collector, compiler and the rest | 97 | 20 | An optimizing compiler |

That is about 245 µs. No cause is over a sixth, so 450 needs most of these rows together.

## Delivery p99 under normal load

It had risen from about 50 to over 100 ms in `heal-150`. I found two causes.

1. **The first early full collection**, 20 s after a start. In the logs of two runs on separate machines, 59 and 49 of 150 servers paused for about 80 ms within the
   15 s of normal load, with 16 to 34 of 86 MB in use. A message crosses several servers. A heap that is under half full is now left alone. That run was not repeated.
2. **Slack on a shared machine.** A wait share of 0.39 already gave each hop a send interval of 100 ms, although the loop ran for 13% of the time. With 20 servers on four cores,
   p99 was 236 ms with the slack and 78 without. A later pair of runs showed no difference: 87 before and 94 after.

My first remedy applied the slack only to a loop without idle time. With two servers a core and 1,000 events a second, a heal then took 7.6 s, and 4.3 s once a loop that runs for
over 20% of the time kept its slack (one run each).

## Sends

A send and an import take 340 to 370 µs together at 2,500 a second, and about 210 in the largest batches. So the core is 85 to 90% busy, and each pause leaves a backlog.

| Design | Gain by itself | Verdict |
|---|---|---|
| Polls every 5 ms and a send interval of 15 ms | −10% CPU; no better p99 | It would give a fill's events more parents, which a heal pays for |
| At least 6 ms between disk syncs | −11% CPU; p50 3 ms higher; no better p99 | No |
| C2 for all methods, with or without profiles | −14%; −10%, after 23 and 34 s of compiling | No |
| More inlining in C1 | −3% | Within the noise |
| A worker encodes stored packs, and the search index waits while the loop is busy | Removes tasks of 10 to 30 ms from the loop. The gain in p99 is within the noise | **Chosen** |
| and that worker and RocksDB's threads at nice 10 | p99 of the median window 68 to 45 ms, in runs at different host loads | Not built; the next step |

The remaining pauses are selecting a pack's events (10 ms), young collections (5 ms) and a full one every 25 to 30 s (60 ms). With spare cores the loop alone needs 170 to 180 µs of the
200 that 5,000 a second allow. Socket calls, HTTP decoding, signing and the transaction look-up, 55 µs together, could leave it.

## Bytes between sites

The 305 bytes in [live-bytes.md](live-bytes.md) were counted from the end of set-up. With the same eight servers, the link's device counts **161 bytes** a message at `d435927` and 158 now,
from the 8th to the 23rd second of the load. So busy connections meet the limit of 200, with no change to the coding.

Sparse ones do not: the simulator gives 392 and now 370 for `unequal-links.json`, with half the bytes of announcements. An event that is alone in its packet needs about
240 bytes: 64 of signature, 50 of text and references, and 126 of TLS, TCP and IP with the acknowledgement.

## Serving a gap to a client

With four pinned servers and 3,000 members, a gap of 200,000 events costs 0.7 CPU-seconds, and clients finish 0.9 to 1.3 s after the servers. Rendering takes 0.21 s, reading rows 0.16, zstd 0.2
and unread counts 0.03; the floor is 0.3 s. Scanning strings by words took content validation from 75 to about 33 ms.

On separate machines clients finish over 4 s after the servers. Those machines are half as fast, which explains about 1.5 s. I suspect the runner's observers for the rest, but did not profile them there.
