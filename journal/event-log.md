# The event log, its indexes and the wire format

## Problem

A heal must store 200,000 events in about a CPU-second, in 256 MiB, and a server with 4,000,000 events must restart in 3 s.
The prior measurements put three RocksDB keys an event at 14 µs, and one index key an event at 3.7 µs of a total of 4.3.

## Decisions

**Positions, not hashes, inside a server.** A row names its parents by distance. Only the edge of a pack needs IDs.

**The ID index is written in generations.** 8,192 entries become 256 values, by the first byte of the ID: one write for 32 events.
A look-up of an old ID scans 1/256 of the index. The alternative, a key an event, costs 4 µs more an event
([stored-packs.md](stored-packs.md#layouts)). The cost showed up where I had not expected it. In a heal the newest 16,384 events are a third of a second of
bulk, so the parents of *live* events fall out of the in-memory tables, and the scans took 4.8% of all CPU (and 0.6 s on the
server at the cut). A cache of the positions of recent signed events removed most of those scans, but not with 400 servers. The hash tables of
recent generations replaced it ([cold-ingest.md](cold-ingest.md#findings)). With scans that rare, a generation now becomes
64 values ([cold-ingest.md](cold-ingest.md#a-leaner-import)).

**Rows, first as appended, now by segment.** The first layout stored each append as one value and read 256 rows by a range scan.
Serving a gap that had arrived live meant 200,000 iterator steps: `loadSegment` was 12.0% of the CPU outside the compiler in a
`heal-pair` profile, and RocksDB compactions another 0.12 to 0.4 s. Now a full segment is rewritten as one zstd value, and the open
segment's pieces use keys that the next segment overwrites. I rejected deleting the pieces, because a scan pays for tombstones
as for values.

**Packs are stored beside the rows, not in their place.** The starting design suggested it. A server needs each event's ID, branch and frontier by position, and
must serve any suffix of any chain, so a stored pack would need a second structure beside it and a decode for each look-up. Rows cost
about 0.6 µs an event to compress (5.6% of the ingest benchmark). At first received packs were only cached for relaying.
[stored-packs.md](stored-packs.md) measures what storing them gains.

**Branches.** A set of events that is causally closed is a prefix of each linear run of each chain, so it is an array of sequences, with or
without forks. The same array is a peer's holdings, an event's causal past and a removed server's rights.

**A causal past is memoized.** The first version scanned every row back to the split for each ban. Labeling a gap for a client
then took 11% of a server's CPU in `heal-150`, in pauses of hundreds of milliseconds. The walk now visits only ancestors and stops at the cached
past of any state event.

## Signatures

`IngestBenchmark`, 75 origins, 30 events in flight (about 27 parents an event), 201,503 events:

| Packs | Bytes an event |
|---|---|
| A signature on every event | 107.1 |
| A signature on each chain's end | 44.3 |

On real servers (`heal-pair`, both with C2, a busy host, one run each) the same change took the heal from 29.0 s and 104 bytes an event to
12.9 s and 39.6.

The price: a server that got events in bulk can cut packs only where the first sender did, and often cannot prove the causal past of a
removal without revealing later events. The removal's writer always can, and offers it directly.

## Flow control

The starting design asked for credit. I used TCP's own window instead: the receiver stops reading at 1 MiB of queued packs, and the sender keeps a
quarter of a second of data unsent. Credit alone would not do, since a window that fills a 600 ms satellite is a minute of a 256 kbit/s link,
with live events behind it; so the socket's back-pressure was needed anyway, and credit would have been a second mechanism for the same job.

## Missing parents

The starting design has a buffer for events with unknown parents. A tree edge is causally ordered, so an honest peer never sends one, except after a wrong
assumption about a fork. The buffer's size is therefore zero: the pack is dropped and heads are exchanged.
