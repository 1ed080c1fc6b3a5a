# JVM options: start time and resident memory

All figures are from a shared 32-core host at load 35–55, with servers pinned to one core. CPU times varied by about 20% between
equal runs; memory figures by about 2%.

## Start time

**Problem.** The first server took 3.0–4.0 s to its first response with an empty store. The limit is 3 s with 4,000,000 events.

| Change, cumulative | Seconds, three runs |
|---|---|
| Native libraries extracted at build time | 3.13–3.61 |
| Jar signatures and foreign native libraries removed | 3.32–3.70: no gain by itself, but the JVM does not cache classes of signed jars. Jars shrank from 121 to 23 MiB. |
| Ahead-of-time cache from `TrainingRun` | 1.90–2.23 |
| `server --config FILE` bypasses picocli; C1 only (not measured apart) | 0.84–1.00 (1.62–1.74 without the cache) |
| The same with 4,000,000 events in 51 rooms, 645 MB, after SIGKILL, page cache warm | 1.30–1.67 (2.35–2.47 without the cache) |

A class-load log showed that no picocli class came from the cache, and that picocli filled the time from 0.39 s to 1.2 s of a 2.3 s
start. `-XX:ArchiveRelocationMode=0` leaves start time unchanged and moves 21 MiB a process from private to shared memory. The cache
adds 15–20 s to a build.

## Resident memory

**Problem.** `heal-pair` peaked at 309 MiB; the limit is 256. At the peak: heap 142, cache file 52, anonymous and malloc 61,
libraries 32, code 12. Only 48–54 MB of the heap was live. The serial collector of JDK 25 grows the old generation up to `-Xmx`
before its first full collection, so `-Xms40m` had no effect.

One run of two servers for each row, with 200,000 events a side. CPU is one server's, from the heal until its client has caught up.

| Options | Peak MiB | CPU s (of which C2) |
|---|---|---|
| `-Xmx144m` | 309 | |
| `-Xmx104m` | 261–267 | 11.1 (3.1) |
| and no method profiles from the cache | 268–279 | 11.3 (3.3) |
| `-Xmx104m` and less inlining (`FreqInlineSize=100 InlineSmallCode=1000 MaxInlineLevel=9`) | 253–255 | 9.4 (1.7) |
| and a 12 MB limit for each compilation, with `Unsafe` allowed | 254–256 | 10.6 (2.1) |
| Less inlining, `Unsafe` allowed, no cache | 248–249 | 9.4 (2.1) |
| `-Xmx104m`, C1 only | 234–235 | 9.4 |
| C1, soft limit of 96 MiB, one malloc arena, 2 MiB memtables | 220–223 | 10.4; RocksDB's threads rose from 0.2 to 0.75 |
| C1, soft limit of 108 MiB, 24 MiB young generation, 4 MiB memtables (**chosen**) | 230–231 | 7.2 |
| and `Unsafe` allowed for Netty | 231–233 | 7.3 |
| The chosen options with C2 and less inlining | 239–244 | 8.3 (1.0) |

A low `-Xmx` meets the limit, but the named limits of the caches and buffers add up to more than 104 MiB, so a peak that a peer or
clients can cause would end the process. `HeapGrowthLimiter` requests a full collection whenever the heap has grown. `-Xms` then
bounds the heap until live data needs more, and `-Xmx` can be 512 MiB. Resident memory can exceed 256 MiB in that case.

**Cost.** About 24 full collections of 45–90 ms in a run. Collection takes 1.7 of the 7.2 CPU-seconds. The likely cause is that
everything which passes through the segment, pack and render caches lives long enough to be promoted.

With 24 servers and 60,000 events a side, the highest peak was 229 MiB. The soft limit is a poor fit for 5,000 syncing clients on one
server: their waiting requests are promoted, and a full collection of 160–300 ms runs every 3 s (`sync.md`). A higher `-Xms` makes
those collections rarer but not shorter; that case is unsolved.

## Promotion

**Problem.** A heal ran three or four full collections of 70–90 ms, and they set its confirm p99. Each young collection promoted about
3 MB: the pack in progress and the newest segments did not fit a survivor space of 2.4 MiB.

Written segments now have their own cache of 1.25 MiB, and the survivor spaces have 6 MiB each, out of the same young generation.
[cold-ingest.md](cold-ingest.md#what-each-step-gains) has the figures. A heal without clients then mostly runs no full collection. With a syncing
client it still runs one, and a server of `federation` ran about seven in a whole run, of about 140 ms each.

| Also tried | Result |
|---|---|
| `-XX:MaxTenuringThreshold=2`, under live load on an overloaded host | Young pauses of 17 instead of 22 ms, but 14% more promotion. Not kept, because promotion causes the long pauses. |
| The cache without training data; without class linking | The file shrinks from 53 to 51 and 48 MiB. Without linking, peak memory stayed at 234 MiB. Not kept. |

## Full collections in a heal

**Problem.** A heal with a syncing client promoted about 40 MB. It found the old generation at a random level, so most heals ran a full
collection of 100–260 ms, which set the confirm p99.

The rig was two pinned servers with 200,000 events a side, 3,000 users, 151 rooms and 300 messages a second, on an overloaded host. One run each, unless stated.

| Option | Result |
|---|---|
| G1 with one thread, in two configurations | No full collection, and about the same peak memory. The heal took 3.1 CPU-seconds against 2.6, and 4.9 against 3.5 with a profiler. Confirm p99 was no better: 130 against 131 ms, and 267 against 125. Not kept |
| A young generation of 32 MiB; of 40 MiB | Promotion in the heal 41–42 MB; 15–27 MB, against 36–44. The old generation loses as much room, and servers with 60 MB of live data would grow. Not kept |
| A segment enters the large cache only when it is loaded again (**chosen**) | 74 MB promoted against 95 in `IngestBenchmark`. With the shorter rows, 15–27 MB in the rig's heal |
| `-XX:MaxTenuringThreshold=3` | 12–16 MB in the heal, but 107 MB against 63–67 in the whole run. Not kept |
| An early collection on a quiet server (**chosen**) | It ran about 6 s before the heal on both servers, and none ran in the heal. The peak fell from 236 to 210 MiB |
| No collection for the code cache (**chosen**) | Removes one of 55–85 ms soon after each start |

`CollectionPolicy` collects early once 16 MiB have accumulated and a second has passed without a young collection. Such collections take at most
0.25% of the time. **This does not help a server that is never quiet, or a gap that promotes more than the old generation's free space**: the
servers of `federation` and `backlog` will still run full collections.

## Heap for each room

With 1,150 rooms a server peaked at 268–274 MiB, and now at 246. Each room pinned the last segment that it had read, and started its next
segment at the size of a full one. The ID table grew by a factor of four. Bit sets of resolved states took 16 MB in chunks of 2,048
bits, and now have chunks of 512. Of that gain, the chunks and a lower `MaxHeapFreeRatio` together gave 18 MiB.

That ratio is now 25% instead of 35%. It matters above 63 MB of live data, and trades memory for more frequent full collections. In a `federation`
run before these two changes, live data was 55 MB at the median and 80 at most, and the highest peak 262 MiB. The open segments of all rooms
are still in the heap, without a common limit.

## Resident memory by cause

**Problem.** With 400 servers, `d435927` peaked at 261–270 MiB, and later changes added memory outside the heap.

The table has MiB from `/proc/PID/smaps`. The `heal-pair` columns are the larger server at its highest sample, in one run each with Native
Memory Tracking. The last column is one of 400 servers in `federation`.

| Mapping | `heal-pair`, `d435927` | `heal-pair`, before the changes below | `federation` |
|---|---|---|---|
| Heap | 69.4 | 72.0 | 110.0, with 65 live |
| Ahead-of-time cache | 53.2 | 54.4 | 53.4 |
| Libraries and other files | 36.2 | 38.1 | 40.6 |
| malloc's heap | 26.2 | 26.4 | 34.9 |
| Compiled code | 8.7 | 9.4 | 11.6 |
| Metaspace, stacks and large blocks | 8.4 | 14.8 | 21.2 |

Memory outside the heap had grown by 10 MiB. Metaspace has 3.4 of them, probably for the method profiles that a request for C2 creates. The JVM's data about
compiled code has 0.6, and three more threads 0.3. About 2.5 MiB of anonymous mappings are unexplained. malloc's heap rises by up to 9 MiB for a few seconds
in a heal. The compilers' arenas peak at 7 MiB in both versions: the largest compilations are those of C1, not the digest's in C2.

| Change | Gain | Kept |
|---|---|---|
| `StartupPages` releases the read-only pages of the cache and three libraries once, after the start | 7.7 MiB: 6.6 of libraries and 1 of the cache. The pages stay in the page cache, so this lowers the resident set but frees no memory by itself | Yes |
| Netty's unpooled allocator | About 3 MiB. With the next row it gained 3.7, as the mean of four servers under load | Yes |
| Smaller method profiles (`TypeProfileLevel=0`, `TypeProfileWidth=0`, `-ProfileExceptionHandlers`) | 0.5 MiB | No |
| A catch-up's heap reserve ends at 244 MiB resident | Not measured: small scenarios stay below that. It can gain up to 16 MiB, for an earlier full collection. Twelve of thirteen sampled servers of `federation`, with 100 and 400 servers, had their largest heap at the end of the reserve | Yes |
| No ahead-of-time cache | About 11 MiB | No: the start takes a second longer |

**Wrong guess.** I expected most of the cache's 31 read-only MiB to stay released. Two seconds later 29 were resident again, probably because Linux
maps the cached neighbors of each page that faults. A narrower training would gain little: a server in a heal loads 90% of the classes that the cache preloads.

The three kept changes together, alternating on an idle machine with 32 cores:

| Scenario | Figure | Before | After |
|---|---|---|---|
| `heal-pair --fill-rate=20000 --concurrent-fills`, six runs | Peak MiB | 222 (211–233) | 203 (197–221) |
| | Heal, s | 0.88 (0.81–0.92) | 0.86 (0.78–0.94) |
| `capacity-live`, three runs | Peak MiB | 173 | 163–164 |
| | CPU, s | 52.3–55.0 | 51.4–53.1 |
| | Confirm p99, ms | 8.7–10.5 | 8.5–8.9 |
| Two servers, 300 syncing clients, 500 messages a second, three runs | Peak MiB | 166–167 | 155–157 |
| | CPU, s | 27.8–28.8 | 27.2–28.1 |
| | Confirm p99, ms | 27–37 | 31–45 |

The peak of `heal-pair` varies by over 20 MiB between runs, so the dependable gain is 10 MiB. A server with more than about 65 MiB of live data will still exceed 256 MiB.
