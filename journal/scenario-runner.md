# Measuring a heal without distorting it

The runner shares a host with up to 150 servers. Whatever it spends, or makes them spend, appears as heal time or latency.
All figures are single runs on a 32-core machine that other work kept at 77-98% CPU, so they show sizes, not small differences.

## Which clients read the gap

In `heal-150`, 3,000 members who each sync 400,000 events are 1.2 billion deliveries; one client a server is 60 million. So one
observer a server syncs by default, and `--sync-clients` adds more. Observers are never moderated, because a removed user's 404
would look like a missing event.

Sixty million events cannot be stored as JSON or parsed into trees. The runner tokenizes each response once, identifies an event
by two CRCs of its bytes outside `unsigned`, and parses and stores only new ones. A timeline is then a list of integers.
`heal-pair` (400,000 events) leaves 9 KB of timelines, 79 MB of events, 43 MB of sends and 104 MB for each export. During its
31 s heal the runner used 1.8 CPU-seconds and the two servers 40.8.

Not chosen: identifying events by ID alone, which is cheaper but hides a server that serves altered content.

## Stopping the clock

Options considered, of which only the last was built:

- Requesting every origin's last event on every server each round: 150 × 150 requests for one room.
- Requesting them one at a time: each waits behind a pack on the server's event loop, which adds seconds after convergence.
- Polling the newest event only, every 50 ms, then checking the rest in batches of 8 and 64, and skipping those that `/sync`
  has already delivered (most of the server's own side).

"The last event" is not known to a client when sends overlap, so the ledger keeps every event that could be last. With nothing
to wait for, the first answer came 0.1 s after the start of `heal-pair`'s clock; that includes running `nft`.

## The runner's own cost

Test: `heal-150` reduced to 24 servers and 40,000 events a side.

| Version | Runner CPU s | Longest runner pause |
|---|---|---|
| First, with G1 and a flight recording | 87.1 | 182 ms |
| 50 ms between syncs during a fill, G1 | 60.9 | 50 ms |
| The same, ZGC | 61.9 | 4.2 ms |

I had expected JSON parsing to dominate. The profile was flat (no method above 2.7%), with 62% of the samples on the sync
threads, where a client that polls again at once makes up to one request for each message of a fill. The first two rows also
differ in the servers' dissemination and in the recording, so the pause between syncs does not explain the whole difference.
A pause of the runner counts as server latency against a 20 ms limit, so ZGC is the right collector for it.

## Text

Real prose compresses to 0.40 under zstd level 3. The generator's one calibrated parameter is the probability that a word is
one of its predecessor's four usual successors.

| Probability | 50,000 bodies | 4,096 bodies |
|---|---|---|
| 0.30 | 0.388 | 0.405 |
| 0.20 (chosen) | 0.401 | 0.418 |
| 0.15 | 0.407 | 0.423 |

`heal-pair` then has 33.7 compressed bytes an event, against 33.3 for the English prose of the roofline study. The report
compresses the gap in 4 MiB blocks, which is about 4% smaller than packs of 4,096, so its byte bound is slightly strict.

## Several hosts

Every host draws the whole schedule from the seed and sends its own part, so counts are exact with no coordination. Delivery
latency needs the sender's time on another host. Joining send and receive times afterwards would store a time for every
delivery, so load messages carry their scheduled time instead, on an estimate of host 0's clock. With three runners on one busy
machine the bound on that estimate was 2.9 ms.
