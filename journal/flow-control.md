# Credit for each stream, and grafts on starved servers

**Problem.** In the first `headroom` run, servers received 96 to 907 bytes for each event of a 50-byte gap, and restarted streams 57,100 times.
In the hour's backlog, a live message took up to 49 s. Flow control was TCP's alone: a connection stopped reading at 1 MiB of queued packs. So each
room on it waited behind that queue and the socket buffers, and a stream that another source overtook had already cost all of them.

I had blamed the grafts of the large room. The logs say otherwise: 6,400 of 84,500 grafts in the whole run were in that room.

## Credit

A source starts a pack only while it has credit, which the subscriber returns after each import. The window is 384 KiB, plus 8 kB for each
millisecond of round trip so that a satellite link stays full.

| Case | Window of 4 to 8 MB, as with TCP alone | 384 KiB (**chosen**) |
|---|---|---|
| A message in another room on the connection, while a slow server imports (simulated, `CatchUpTest`) | 6.4 s | Under 0.5 s |
| 8 real servers with a core each, 200,000 events a side, alternating on a shared host: heal, s | 2.55, 2.47 | 2.17, 2.09 |
| The same: CPU of all servers, s | 16.1, 17.4 | 14.2, 13.5 |

I had not expected the gain in CPU. The likely cause is that queued packs were copied by every young collection.

## Starved servers

A rig had 40 real servers, 400,000 events a side and 300 live messages a second. At the heal, all servers were moved onto four cores, which is
about a third of what `headroom` gives a server. One run each, stopped at 150 s; the rows are cumulative.

| Version | Median server, s | Slowest, s | Bytes over the cut, MB | Link updates, % of CPU |
|---|---|---|---|---|
| Before | 118 | Over 150 | 386 | 12 |
| Credit | 120 | Over 150 | 277 | 12.5 |
| One store look-up in 10 s for an overdue tip; idle links skipped; fewer lazy announcements | 111 | Over 150 | 273 | 6 |
| [Paced polls](batching.md) and a leaner import | 97 | 149.7 | 261 | 7 |

**Neither credit nor fewer grafts makes a starved federation heal in time.** The import was 13 to 17% of all CPU. Live traffic took most of the rest, and it goes first.

## Grafts around a slow relay

`BusyServerTest` pauses one of six servers for 2.2 s at a time, in 20 rooms. Delivery alone needs about 6,000 frames with packs.

| Version | Subscriptions | Frames with packs |
|---|---|---|
| Before | 354 | 7,346 |
| A graft ends when the tree brings its duplicates | 322 | 7,381 |
| Streams with duplicates delay the server's later grafts by 5 s | 208 | 6,796 |
| Both (**chosen**) | 164 | 6,697 |

The first form of that delay had no memory: each new token ended it, and all rooms grafted at once. It gained 12% in subscriptions. I rejected a budget on
all grafts without building it, because a neighbor that withholds in many rooms would use it up. Withholding causes no duplicates.

## Who counts as catching up

Bulk `/sync` yields to an import only in a catch-up, and a server saw one only if its direct source had a backlog. Below a relay that passed each pack on
at once, rendering for clients competed with the import until the server had fallen behind. The tree's `Backlog` reports now count too. The gain is **not shown**:
20 servers on four cores of an overloaded host took 49.9 and 46.7 CPU-seconds without it, and 44.8 and 53.4 with it. I kept it because it is what the pause was meant to do.
