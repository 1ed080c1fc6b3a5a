# Delivering a gap to a client

**Problem.** A client must have read a gap of 200,000 events within 10 s. In `heal-150`, serving it cost a server 2.5–3.3
CPU-seconds, and clients finished 12 s after the servers. The aim was a third of that CPU. **It was missed: about 70% remains.**

"Before" is bf6c2f5, which already has the last changes of `sync.md`. All runs shared a 32-core host at a load average of 45–77
and 85–98% CPU, with a profiler attached. CPU figures are its samples under `SyncEndpoint` and `ChunkCache`.

## The server

`heal-pair` with faster fills. The two versions of a column pair ran side by side.

| | Before, 1 | After, 1 | Before, 2 | After, 2 |
|---|---|---|---|---|
| Servers converged, s | 4.65 | 3.36 | 4.09 | 3.29 |
| Clients had the gap, s | 9.55 | 5.44 | 7.98 | 5.41 |
| Clients after servers, s | 4.9 | 2.1 | 3.9 | 2.1 |
| `/sync` CPU of a server, s | 2.3 | 1.6 | 2.2 | 1.6 |
| of which deflating | 0.70 | 0.77 | 0.62 | 0.71 |

The first row also contains other changes of the same half hour. Allocation was not measured.

| Step | Gain |
|---|---|
| Render a chunk into one buffer and keep only its deflated form, where it was held as events, joined and deflated. The gzip checksum is combined from the chunks' own. Render the next page while the client reads this one. Not measured apart. | One run: 1.7 s of CPU, and clients 2.0 s after the servers. Nearly the whole gain. |
| No ban label for the event in `prev_content`, which is never sent; a map of bans; one reused compressor | About 0.1 s together in `heal-pair`, which is within the noise. With 12 servers and 3,000 members, the first two had been 6% each of the profile, and the third about 3%. |
| `AutoSealPolicy` decodes only the sender | Not measured. Skipping the scan unless a ban is overdue was dropped: asking for a hand-over time starts a hand-over. |
| A set of redaction targets in memory | Not measured. After a room's first redaction, every rendered event had cost a look-up in the store. No speed scenario has redactions. |

With 12 servers, 3,000 members and a live load of 200, the first step gained much less: 2.4 to 2.3 CPU-seconds a server, and clients
finished 7.6 and 7.4 s after the servers. Confirm p99 in the heal was 368 and 491 ms. The host was at 98%, and this is one run each, before
the second step. `heal-150` was not run again.

Deflating is now 45% of the cost, and by itself nearly the third that was aimed for. `Content-Encoding: zstd` followed in the second round, below.

## The runner's observers

Every copy of an event went through Jackson, and was looked up under one lock. A copy is now found by a hash of its first 128 bytes
without a lock, and verified by the same two checksums. Only an unknown event or an unusual `unsigned` is parsed. The record is the same.

I expected several times less CPU. With 12 observers, reading events went from 2.35 to 2.03 s and all network threads from 7.4 to 6.3 s.
Inflating takes 1.9 s of that. Most of the rest of reading is in one method with three dependent loads, probably cache misses. The lock
should matter more with 150 observers, which was not measured.

Reading 400,000 events back took 19 s, with half of the runner's CPU in compressing the record, and the checker took about 70 s. Neither was changed.

## Second round: zstd, larger pages and the observers

**Problem.** On separate machines clients finished 4–13 s after the servers, and 45 s after them in `federation`.

**Roofline.** An event is about 330 bytes of JSON. In a profile under C1, reading its segment back costs 0.5 µs and zstd level 1
0.8 µs, both in native code. With 0.2 µs of copying, which is an estimate, the floor is 1.5 µs, or 0.3 s for 200,000 events. Deflating
alone costs 3.7 µs. A chunk cost 2.9 µs an event in that profile; the other 1.6 µs are the view rules, content validation and writing JSON.

`SyncBenchmark gap 1`, C1, alternating, on a shared host at a load average of 50–90:

| Version | Loop CPU, s | Bytes an event |
|---|---|---|
| aa3e0a4, gzip | 1.59, 1.77, 1.68 | 92.5 |
| 7a78cc6, gzip: pre-encoded names, no second decoding of ASCII content, state keys kept in the chunk | 1.67, 1.31, 1.32 | 92.5 |
| 7a78cc6, zstd | 0.89, 0.89, 0.53 | 84.9 |

Browsers offer zstd only over HTTPS and on loopback, so a camp that serves plain HTTP gets the middle row. The lab's clients ask for zstd.

**One frame.** Shared chunks could be concatenated as frames, which RFC 8878 allows, but a decoder that stops after the first frame would
truncate the response. Their blocks are joined into one frame instead. The first block of a chunk assumes the initial repeat offsets 1, 4
and 8, and zstd-jni has no call to forbid those. Two constant blocks before each chunk restore them, and decode to 17 spaces. Chromium 156
and curl decoded a body of 50 chunks correctly.

**Page size.** At 512 KiB a gap needs 133 round trips, each of which waits for the event loop and the disk. A fixed 4 MiB would hold a
client's other rooms for 35 s at 256 kbit/s. The size now follows the client's rate. My first rule doubled the *limit*, and a test showed
that a tiny page then allowed a large one; it now doubles the bytes that were sent. Its gain was not measured apart.

**The observers were a bottleneck.** A new event was parsed twice, its ID matched by a regular expression that was compiled each time,
and its line deflated under the table's lock. On separate machines every host sees every event for the first time. Now there is one
parse, lines are spooled in zstd and deflated when the record closes, and a known event is predicted from its predecessor. The record is the
same. With 12 observers, a copy then cost 1.6 µs of the sync threads, and 1.4 µs once pages were read in place (one run each). That
is still about 40 CPU-seconds for 150 observers, and Linux gives the runner's session the share of one server on an overloaded host.

Two pinned servers, 3,000 members, 200,000 events a side and 100 live messages a second; alternating, on the same shared host. The later
commit also has a faster import.

| Version | Heal, s | Clients after servers, s | Delivery p99 in the heal, s |
|---|---|---|---|
| aa3e0a4 | 3.3, 3.9, 4.3 | 2.1, 1.9, 2.5 | 2.5, 3.4, 3.4 |
| 7a78cc6 | 2.3, 2.5, 2.4 | 1.3, 1.2, 1.4 | 2.0, 2.1, 2.1 |

### How much CPU a backlog gets during the import

A client's reading comes off the heal time of a CPU-bound server, where it took 11–14% of the core in `federation`. But a client that lags
delays the live messages of that room. Shares while packs are queued, three alternating runs of two servers:

| Gap | Share | Heal, s | Clients, s | Delivery p50, ms | Delivery p99, s |
|---|---|---|---|---|---|
| One room, 200,000 a side | 14% | 2.30, 2.86, 3.14 | 3.3, 4.2, 4.1 | 56, 68, 45 | 1.6, 2.2, 2.0 |
| | 3% (**chosen**) | 2.27, 1.90, 2.78 | 3.5, 3.1, 4.0 | 76, 116, 104 | 1.9, 1.6, 2.1 |
| 88 rooms, 265,000 a side | 14% | 5.21, 6.32, 4.77 | 6.4, 7.6, 6.0 | 305, 194, 218 | 3.5, 4.6, 3.5 |
| | 3% | 4.38, 5.73, 5.26 | 6.4, 7.0, 7.0 | 1,257, 203, 346 | 4.1, 4.6, 4.2 |

The differences are within this host's noise. 3% was chosen because heal time is the main number. So that other rooms do not pay for it, a
paused long poll is answered at once when they have updates. A test shows that; the one scenario run of it was dominated by the first
limit below, and showed no gain (p99 413 and 404 ms).

### What causal order forces

A live message cites everything that its server held. If that server had imported a part of the gap, a receiver must import that part, and
its client must read it, before the message. So the delay is at least the receiving server's lag behind the sender's, plus the time to
deliver the part that the client lacks. Servers of a side finish within about 2 s of each other in `heal-150`, which alone can use the
limit of 2 s. The second term is 0.3 s at the roofline and about 1.2 s measured, for 200,000 events. A client at 256 kbit/s needs 9 minutes.

Two parts are choices. A client that gets 3% of the core falls behind its server until the import ends. And pages follow the log, so a
message that cites none of the gap still waits behind what arrived before it. Other rooms are bound by neither.

### Limits that remain

- A chunk with an event of the reader is not shared, because it may need a transaction ID. With 40 syncing users a server who had sent 200,000 messages together in a fill, clients needed 75 s after the servers.
- Clients share a chunk only within 3 MiB of each other. In `SyncBenchmark gap 150` on the overloaded host they drifted apart, and the loop
  took 17.6, 21.5 and 25.3 s before and 15.5, 21.2 and 14.5 s after. In step they had taken 6–7 s (`sync.md`).
- At 400 servers, observers finished 3.6 s after the servers with one large room, but 44 s after them with the hour's backlog and about 25 s
  in the eight-site run. Two servers with 88 rooms did not reproduce that: 872 chunks were rendered and 846 used. The runner was slow there ([batching.md](batching.md#clients-after-the-hours-backlog)).
