# The CPU of a crowded heal, by cause

**Problem.** In [one run each](parallel-import.md#results), `heal-150` on one machine needed a fifth more CPU than at `9055715`, and its fill was 30% slower.
Profiles of 30 servers show no single cause. Eight small costs add up to about 6% of a heal and 8% of a fill. The rest is unexplained, and within this host's noise.

## Method

`heal-150` cut to 30 servers, 3,000 users, 40 small rooms, fills of 60,000 events at 2,500 a second, a load of 70 (85% in the large room), and waits of 3 and 6 s.
All ran on six cores of a 32-core host, which other work shared at a load of 35 to 70. async-profiler sampled every server each 10 ms, in files of 3 s,
so a heal's window includes the clients' catch-up and some seconds around it.

```sh
WEFT_SERVER_RELEASE=RELEASE taskset -c 17-22 ./weft scenario run heal-30.json --no-checker --concurrent-fills --report report.json \
  --jvm-option=-agentpath:libasyncProfiler.so=start,event=ctimer,interval=10ms,threads,collapsed,loop=3s,file=%p-%t.txt
```

The versions alternated. `5bb60b4` has all changes below but the last.

| Version | Heal, s | CPU in the heal, s | Fill, s |
|---|---|---|---|
| `9055715` | 3.3, 4.5, 4.5 | 19.5, 28.6, 28.8 | 38, 53, 49 |
| `5bb60b4` | 5.1, 4.0, 5.3 | 31.9, 25.5, 31.8 | 53, 47, 53 |

The mean heal is still 17% slower, and the mean fill 9%. Equal runs differ by more than that, so the next table compares shares of the samples, over all three runs.

| Cause | Fill, % | Heal, % |
|---|---|---|
| Planning, starting and closing dials | 3.3 → 5.5 | 2.8 → 3.6 |
| `RoomReplica.updateLinks`: tree, fetch scheduler and announcements | 1.9 → 3.2 | 2.3 → 3.4 |
| HTTP requests, now with fair scheduling | 15.2 → 16.3 | 5.0 → 6.2 |
| The C1 compiler | 3.4 → 4.6 | 2.4 → 3.0 |
| Unread counts | 0.0 → 0.9 | 0.1 → 1.3 |
| State resolution | 0.0 → 0.1 | 0.8 → 1.6 |
| Transaction tags, without their packets and commits | 0 → 1.1 | 0 → 0.2 |
| The commit marker | 0 → 0.5 | 0 → 0.4 |
| The import itself: decoding, hashes, signatures and rows | 17.7 → 14.2 | 21.0 → 21.2 |

## Changes

Each gain is the share of that code in one profile of `d35147a`, against two of `5bb60b4`. Together they are about 2% of a heal and 1.5% of a fill,
which the heal times above cannot resolve.

| Change | Gain by itself |
|---|---|
| A row's sender is encoded only when a pack needs it | 0.9% of a heal and 0.4% of a fill, less the encodings that packs still need |
| The search for ignored bans reads no text | 0.8% of a heal → 0.3–0.6% |
| Content is searched eight bytes at a time | For nested objects, 0.4% of a heal → 0.1–0.3%. In a microbenchmark under C1, 115 → 51 ns a message, and for media URIs 180 → 71 ns |
| Tag holders are selected in one pass | 0.8% of a fill → 0.2% |
| The commit marker uses a `RandomAccessFile` | 0.9% of a fill → 0.5–0.6% |
| A canceled dial creates no second exception | It took 0.3% of a fill. Not measured afterwards |

## Wrong guesses

- **Workers on a crowded machine** took 0.4% of a heal: the starvation rule keeps them idle.
- **Chain lengths** in `FetchTarget` and `GapSize` took 0.2% of a fill.
- **Decompression** seemed new in the heal. The older release's profile apparently lacks those symbols.

## What remains

The tree update visits every member and the planner every needed peer, so both should weigh more with 150 servers. I did not measure that.
A longer retry interval would save dials, but delay the detection of a heal. I did not check which of the newly compiled methods the training run misses.
