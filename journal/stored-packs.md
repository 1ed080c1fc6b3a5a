# Stored packs and storage layouts

**Problem.** The server at a cut built and compressed the other side's packs while it imported their gap: 16–18% of its CPU in
profiles of the two-server rig and of `heal-150`. While those events arrive, nothing waits for that work.

[cold-ingest.md](cold-ingest.md#method) describes the rig. Its host was overloaded, so only differences above about 10% are clear.

## Decision

`PackStore` encodes each 4,096 events as the log grows, and stores a peer's pack of 2,048 events or more as it came. With each pack
it stores the first and last sequence of each branch. A stream can therefore tell whether its peer holds none or all of a pack, and
record it as sent, without reading a row. Before, a relay read every row twice for each child. A pack that the peer holds in part is
still built on demand, up to the start of the next stored one.

## Layouts

Each row is three runs beside the chosen layout: 75 origins, 200,000 events a side, CPU of one server in the heal.

| Layout | CPU, s | Chosen layout beside it | Disk, MiB |
|---|---|---|---|
| Compressed rows, stored packs, ID index in generations (**chosen**) | | | 86 |
| No stored packs (`aa3e0a4`, beside `5ab5e83`) | 5.87, 5.42, 4.83 | 4.29, 4.25, 4.41 | 68 |
| Received packs only in an 8 MiB heap cache | 3.05, 2.71, 3.22 | 3.21, 3.70, 3.02 | 77 |
| Rows not compressed | 2.25, 2.72, 2.42 | 2.87, 2.96, 2.25 | 121 |
| One index key for each event | 4.00, 3.75, 3.92 | 3.52, 2.46, 3.16 | 87 |

The last three were patches of a few lines on `4ef213a`, to `PackStore.addReceivedPack`, `EventLog.COMPRESSION` and `IdIndex.add`,
and were not committed.

- Stored packs save 20% of the heal's CPU and cost 26% more disk.
- Not storing received packs was 10% faster in the mean and slower in one run of three. It took 14 MiB more memory. The rig has no
  child that lags and no second stage of a heal, and in both cases the packs would have to be built again.
- Uncompressed rows were 9% faster in the mean; the profile gives compression 4–5%. I did not pay 41% more disk for that.
- A key for each event costs 4 µs an event, as the prior measurement predicted.
- Rows that hold no content and point into the packs would remove both the second copy and the compression. Reading one old event
  would then decode 4,096. I did not build it then; the next section does.

## Texts in blocks

An import decompressed a pack's texts, and compressed them again with the rows. Both copies then went through RocksDB.

A pack of 256 or more events, all new, now keeps its last block, which holds the texts, under a key of its own. A message's row has an
offset into it, and the stored pack has only the bytes before it. State events and texts above 2 KiB stay as they were, because they are read
one at a time. [cold-ingest.md](cold-ingest.md#a-leaner-import) has the gain.

Rows without texts, one profile each. Costs are in µs an event, scaled so that the hash of an ID takes 0.75:

| zstd level | Compression | Commit | Disk for 200,000 events, MB |
|---|---|---|---|
| 1 | 0.49 | 0.55 | 26.1 |
| −1 | 0.39 | 0.54 | 26.6 |
| −5 | 0.30 | 0.61 | 28.1 |
| None (**chosen**) | 0 | 0.64 | 33.6 |

Shorter rows came afterwards, and recovered that disk space: a million events take about 128 MiB.

**Cost.** Reading one old message decompresses about 350 KB instead of 55 KB, and at most 1 MiB. History after a split alternates among the
blocks of all sides, which could defeat a cache of whole blocks at every event. So the cache holds the 16 KiB pages that were read, and a block is
decompressed once a page at worst.

## Compression for slow links

Ten packs of 4,096 events from `IngestBenchmark`, on a busy host:

| zstd level | Bytes an event | ms a pack |
|---|---|---|
| 3 | 44.5 | 5.7 |
| 5 | 43.4 | 8.9 |
| 7 (**chosen**) | 42.3 | 13.6 |
| 9 | 42.1 | 17.3 |
| 12 | 41.9 | 36.2 |
| 17 | 40.1 | 190 |

The first idea was a higher level for every stored pack. Every server would then pause for longer in normal operation, for a link
that few of them have. The sender on a slow link compresses the pack's blocks again instead, which also works for a pack that it
cannot divide. It keeps the shorter form of each block, so a second pass changes nothing and a transfer can resume from a relay.

Only packs of 2,048 events or more are compressed again. With all packs from 4 KiB, a simulated `heal-radio` at scale 0.2 sent only
1.4% fewer pack bytes, in a comparison that included other commits. I also raised the threshold because a slow-link case of `ContactTest` failed
with the low one. That was a wrong lead: the case exceeded 1.5 copies in two of four seeds without recompression, and its causes were
the progress credit and the simulated TCP.

## Mistakes

- The first version built packs for any unstored history and on a full disk. After an upgrade, every large room would have encoded
  its whole log at once. A start now skips such history.
- Each room could hold a decoded pack between slices. Only one does now, and other large packs lend it their turns.
