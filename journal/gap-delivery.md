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

Deflating is now 45% of the cost, and by itself nearly the third that was aimed for. `Content-Encoding: zstd` is the next step, and
was not tried: shared chunks would be concatenated frames, and we have not checked which Matrix clients decode those.

## The runner's observers

Every copy of an event went through Jackson, and was looked up under one lock. A copy is now found by a hash of its first 128 bytes
without a lock, and verified by the same two checksums. Only an unknown event or an unusual `unsigned` is parsed. The record is the same.

I expected several times less CPU. With 12 observers, reading events went from 2.35 to 2.03 s and all network threads from 7.4 to 6.3 s.
Inflating takes 1.9 s of that. Most of the rest of reading is in one method with three dependent loads, probably cache misses. The lock
should matter more with 150 observers, which was not measured.

Reading 400,000 events back took 19 s, with half of the runner's CPU in compressing the record, and the checker took about 70 s. Neither was changed.
