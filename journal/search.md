# Search: a scan or an index

The target was the first page for a rare word in 400,000 events within 500 ms, at no cost to a heal, and with no copy of erased text.
The data, the machine and the command are those of [bundles.md](bundles.md). The machine was overloaded throughout.

| | Lucene 10.2.2, `CJKAnalyzer` | Scan of the stored rows |
|---|---|---|
| Indexing 400,000 messages, with the server's compiler and heap options | 7.5, 10.0, 10.8 s | None |
| Rare word | About 1 ms; 52 to 59 ms at first | 316 to 458 ms in 46 requests; 569 and 686 ms for the first after a restart |
| Extra disk | 47 MB at the end of the trial, with a reader still open on the merged segments; 6 MB of jars | None |
| Erased text | The term stays after a deletion, until a merge (2.5 to 3.0 s) | No copy |

The trial is `scripts/LuceneTrial.java` in commit ce86fb6. Lucene answers far faster, but indexing a heal's 200,000 events costs about 5 s on every server, for an
import of about 1 s, whether or not anybody searches. It would also need its own recovery, backup and purge. The scan was chosen. Its time is linear: at 4 million events it
would take about 4 s, and an index should be reconsidered.

## The scan

Parsing and folding each text is the exact test. A Shift-And automaton over the stored UTF-8 bytes comes first, so only candidates are parsed.

| Version | Rare word |
|---|---|
| A folded `String` for each non-ASCII character | 435 to 807 ms; 917 ms after a restart |
| A `char` table, and unrolled UTF-8 decoding | The figures above; 222 ms of CPU at the quietest moment |

The runs were not alternated, and the load varied. In a profile of the second, about 45% of the samples are RocksDB reads and zstd, and 29% the automaton.

| Other case | Time |
|---|---|
| A letter that most messages have | 143 to 207 ms |
| 200 rooms with one message in all | 2 to 11 ms |
| People among 2 accounts, and among 5,000 | 3 to 8 ms, 38 to 43 ms |
| Another user's send on a new connection: median while idle, and during continuous searches | 2 to 4 ms, 15 to 16 ms; the maximum was 46 ms |
| A wiped server fetches 400,000 events, from its first event on: the source idle, and searching continuously | 1.34, 1.31 s; 1.27, 1.08, 0.73 s |

So a search does delay other users by about 12 ms while it runs. The third idle fetch got no event within 40 s; it was that server's sixth fetch of the room,
which `ServingGuard` delays by design. A search on the receiver of a heal was not measured; it uses the queue in which history requests yield.

## Filters for blocks

The scan missed the target on a busy host. These are first pages for a rare word, at a load average of about 30, in three runs each. Adjacent rows were alternated.

| Version | First after a restart, ms | Later, ms |
|---|---|---|
| The scan above | 707–921 | 419–614 |
| Loops without calls, no `String` for an emoji, and a search in the training run | 737–789; 491–565 in the second series | 404–536; 285–398 |
| A Bloom filter of n-grams for each 512 events (**chosen**) | 40–42 | 14–38 |

I expected the second row to suffice. Alone, the automaton went from 150–165 ms to 80–140 ms for 40 MB, but half of a search is RocksDB and zstd; the checksums of blob files are 18%.

The filters took 6.3 MB and 2.0 s of the loop, before plain messages bypassed the JSON parser. That is as much as an import, so they are built from 20 s after a catch-up, in a fifth of the loop's time.
Unlike Lucene's files they live in the store, so backups, purges and crashes need no new code, and an erasure deletes one value in its own batch.
Right after an import of 200,000 events, only that half is scanned: 140–222 ms, and 442 ms after a restart. In the same run, with all filters, the first two searches after a restart
took 199 and 181 ms; I did not find what delayed them.
