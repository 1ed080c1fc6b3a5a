# Filling a slow link at once, and sending fewer bytes

**Problem.** Slow start and its overshoot took 4.6 s of a satellite heal (10 Mbit/s, 600 ms, 0.1% loss). On the radio link (2 Mbit/s) only fewer bytes could help much.

## Results

`heal-satellite` and `heal-radio` were cut to two unpinned servers, 600 users and 10 small rooms, with the same links and gaps, and run with
`scenario run FILE --fill-rate 10000 --max-wait 8 --concurrent-fills --no-checker`. The shared 32-core host had a load average of 35 to 80.
The new runs are from several commits between `d4f31ea` and `0b667d0`, which include other work. **A direction carries 7.8 MB here, and 9.6 to 10.5 MB with 150 servers, which were not run.**

| Heal, s | `9055715` | `--no-installer-window` | Default | `--state-link-rates` |
|---|---|---|---|---|
| Satellite | 14.2, 12.6, 14.3 | 12.3, 12.5, 13.9 | 10.3, 10.1, 11.2; six servers 10.5 | 8.7, 9.4, 10.2 |
| Radio | 37.8 | 30.4 | 29.3, 30.1, 30.0 (with the checker) | 28.4 |

So the window gains 2.3 s on the satellite, and a stated rate 1 s more. On the radio link the coding gains 7.4 s: 12.8 MB instead of 15.8.
Two satellite runs at `d4f31ea` took 11.6 and 10.9 s. Peak memory was 225 to 250 MiB, against 232 before this work and 190 at `9055715`.
The confirm p99 in a heal was 18 to 182 ms, against 32 to 111, and followed the host's load.

A join of 400,725 events over 256 kbit/s and 600 ms took 394 s instead of 546, in one run each. The estimate in `/joins` was 24% high after 20 s, and 3% after 80 s.
Longer packs for joins changed little in their first minute, because most already had 4,096 events. The link is full, so 340 s needs 25 bytes an event instead of 29.

## Opening the window

Plain sockets sent data both ways through the link emulator, after dummy handshakes. Seconds from the first SYN:

| Variant | Satellite, 9.3 MB, five runs | 256 kbit/s, 1% loss, 400 kB, three or four runs; retransmissions |
|---|---|---|
| Window of 10 packets | 13.8–15.1 | 16.9–18.3; 150 |
| and paced at 91 to 92% of the link | 13.0–13.7 | 16.6–17.0; 7 |
| Window of 128 | 11.5–13.7 | 18.8–21.4; 615 |
| Window of 512 | | 20.0–21.4; 930 |
| **Window of 512 after a probe** | 11.4–11.9 | 18.4–19.2; 160 |
| The same, paced | 10.9–11.6 | 17.4–19.0; 9 |
| **Window of 512, paced** | 10.2–10.5 | 16.6–19.0; 5 |

- A blind large window floods thin links. The probe costs a round trip instead, also on links that gain nothing from it.
- An uplink's rate alone cannot replace the probe, because a hub would flood a camp. Hence the frame with the peer's downlink.
- A remembered rate was not built: a split is usually the first large transfer between two servers. Several connections (2.5 s in an earlier trial) would need striping
  and authentication below TLS, and Fast Open (0.6 s) a host-wide setting.
- Changing the default route would give the window to clients and other programs too, so the service copies the table for one user and port.
- My first rig put 30 to 40 links through one emulator, which became the bottleneck. I read its delays as acknowledgements that queue behind the other direction.

## The probe harmed thin links twice

`crowded-radio` (200 kbit/s, 60 small rooms) and `narrowband-12` (32 kbit/s), cut to six real servers. The last three rows are cumulative.

| Version | Crowded, s | Narrowband, s; P4's bound is 109 |
|---|---|---|
| No large window | 19.1, 17.8, 16.9, 17.2 | 82, 89, 77, 187, 153 |
| Paced at the probe's rate | 28.6, 31.2, 24.6 | 80 |
| Never below 10 packets a round trip; updates by timer | 17.7, 17.9, 18.1 | 215 |
| **An ordinary window in user space below 100 kB/s** | 20.3, 19.7, 19.1 | 78, 77, 114, 80, 84 |

On a crowded link the probe measured a quarter of the rate, and BBR left its start-up there. With a floor, the opposite happened on 32 kbit/s: BBR keeps the
initial window until its start-up ends, so paced connections never slowed down. The last row's crowded runs had a load average of 74 to 97, and are about 2 s slower than without the window.

**Open.** With or without the window, some narrowband runs miss P4's bound. Connections time out in the congestion, and the gap is fetched more than once.

## The restart of BBR stays

7.5 MB each way over the radio link, eight runs:

| Variant | Seconds | Retransmissions |
|---|---|---|
| No restart | 39.6–41.5 | 940 |
| Restart every 9 s | 36.4–39.0 | 1,750 |
| Limited to 1.25; **1.05** times the delivered rate for 4.5 s | 36.4–38.3; 36.6–38.7 | 1,310; 880 |

The server uses 1.1. BBR pauses even when it is paced below the link's rate: 4 MB took 21.0 s without the restart and 19.8 s with it.

Losses stalled real streams for 1.3 to 2.6 s, where a response is overdue after 1.6 s, so `ArrivalWatcher` reports packets behind a loss. Its gain was not measured.
I wrote it for radio heals of 78 to 123 s, which was a wrong guess: a limit on requests had rejected an honest peer for its offers.

## Coding

Bytes a message with its length, for up to 65,536 messages. Real text is from Ubuntu's IRC logs and the NUS SMS corpus. Times are for the lab's text, under C1.

| Coding, messages a pack | Lab | IRC | SMS | Chinese SMS | Encode, µs |
|---|---|---|---|---|---|
| zstd 7; 640 | 37.6 | 21.9 | 23.6 | 20.3 | 3 |
| zstd 7; 4,096 | 34.2 | 20.0 | 21.9 | 18.2 | 2 |
| zstd 7, one stream | 30.9 | 17.7 | 20.1 | 16.4 | 3 |
| zstd 16, one stream | 27.8 | 16.0 | 18.6 | 14.9 | 51 |
| bzip2 and a column of lengths; 4,096 | 28.5 | 18.2 | 19.6 | 14.8 | 17 |
| bzip2 with terminators; 640 | 31.1 | 20.0 | 20.8 | 16.5 | 18 |
| **The same; 4,096** | 27.4 | 17.1 | 18.7 | 14.3 | 15 |
| The same; 8,192 | 26.2 | 16.3 | 18.2 | 13.7 | 15 |

bzip2 saves 20% on the lab's text and 14 to 22% on real text. It is about as dense as a zstd stream at a third of the encoder's time, and keeps no state that would have to be bounded,
resumed or erased. PPMd would reach 22 bytes, but I found no maintained Java library with an encoder, and could not resolve Kanzi from Maven Central.
A minute of Jazzer on patched dense packs (42,000 inputs) found no fault.

## Many origins

`heal-radio` with 150 real servers took 52.8 s and 11.2 MB each way, against about 7 MB with two. The simulator hides the difference, because its fills
write runs of 100 events from one origin. These packs crossed the radio link after 19 real servers had written 900 events a second on four cores:

| Events | Keys, signatures, IDs | Senders | Timestamps | Parents under zstd | **Parents, coded** | Whole dense pack, bytes an event |
|---|---|---|---|---|---|---|
| 256 | 3,396 | 684 | 280 | 500 | 321 | 51.0 |
| 1,036 | 2,756 | 1,869 | 843 | 1,960 | 833 | 37.8 |
| 4,105 | 3,332 | 4,470 | 2,016 | 3,782 | 1,562, not used | 31.3 |

An event has 1 to 3 references here, and about 27 parents with 75 origins. Parents are an origin's tips, which zstd cannot exploit, so dense packs
code one decision for each recent event that is not yet an ancestor. That takes 3 to 16 µs an event under C1, and is skipped below a byte an event.

Each pack also pays about 150 bytes for each origin. The sender sized packs by the writes of the last second, which a pause of a second sets to nothing.
Six packs under 1,200 events followed the start of this stream. **Neither the share of parents nor that of small packs was measured with 150 servers.**

The coding is commit 4fd6215, and **was removed again**. With 150 real servers, and with packs sized by the peak write rate, `heal-radio` took 55.2 and 50.2 s and about 10% fewer bytes,
against 52.8 and 68.7 s. But `heal-satellite` took 19.5 s, against 12.8 s without the coding. The ends of the link used 13 to 14 CPU-seconds in such a heal.
The peak rate stays; its gain by itself is unmeasured. A stream encodes its next pack only after it has written the last, so the link may idle meanwhile. Overlapping the two is the next thing to try.
