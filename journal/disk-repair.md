# A server repairs its own disk

## Problem

One inverted bit in an old table made a server reload every 3 s for good. About 35,000 intact messages of a split never reached a peer, and a restore discarded them.
Three properties made small damage expensive:

- A row names its parents by position, and an ID covers its parents. One lost row makes the rest of its room unusable.
- RocksDB drops its write-ahead log from the first damaged record on, and stops all writes when a compaction meets damage.
- A lost block of a log-structured tree uncovers older rows, such as a token whose deletion it held.

## Options

Only the last two were built at first. The others were rejected by argument.

| Option | Space | Why not |
|---|---|---|
| Parity for each file | About 6% | It repairs no missing or truncated file, and no growing log. It was added later for [files whose copy has yielded](bugs/bad-page-stops-nearly-full-disk.md) |
| A journal of own events until a peer has them | Small | It needs its own erasure and acknowledgments, and protects no other table. Old damage still takes a room's state away in a split |
| A second RocksDB instance | 100% | Twice the memtables and compactions, and damage in both needs a merge by key |
| Salvage and fetch alone | None | One bit costs a rebuild and 256 events, which a split cannot return. A lost record of the log makes every older row uncertain |
| **A byte copy with page checksums, and salvage behind it** | 100% of spare space | Chosen |

The copy knows nothing of tables, so a new table is safe. Its repair is exact, so it cannot revive a row. Both copies can share an erase block of an SD card, and data of an earlier
release has none, so salvage stays. A restore uses the same salvage.

Salvage parses RocksDB's files itself. The Java `SstFileReader` hides deletions and sequence numbers, and the database's iterator fails for all levels in a damaged block's key range.
It rebuilds the whole store, because dozens of tables name room numbers and positions, and an import is the only code that derives them all.

## Measurements

Real processes on a shared 32-core machine, whose load varied. Each pair of runs overlapped in time.

| `heal-pair` | Without the mirror | With it |
|---|---|---|
| Heal, s | 2.97, 1.82, 1.27 | 1.66, 2.38, 1.60 |
| CPU of the whole run, s | 190, 193, 211 | 188, 192, 217 |

The noise exceeds the difference. The third pair had the least load, and suggests up to 0.3 s. A database of 73 MiB has a mirror of 73 MiB.

| Test, after SIGKILL in a split | Result |
|---|---|
| 10 rounds, each with a random fault in 4 to 20 files | No event lost, no rebuild, and a logged-out token stayed invalid. Starts took 1.0 to 1.9 s |
| 10 rounds without a mirror, one fault each | 7 rebuilds. The servers converged, and no event count fell |
| 300,000 events, all data files deleted | Whole after 1.7 s; an ordinary start takes 1.1 s |
| The same events, rebuilt | Listening after 15 s, whole after 25 s, 220 MiB |
| The same events, kept by a restore | 4.6 s for the command, and 10 s for the start |

## Failures and wrong guesses

- Repair on a failed read was not enough. A compaction met the damage first, and the reload refused half of 70,000 sends. With a check of each compaction's inputs, it refuses none.
- A room without another server seemed to have nobody to wait for. 566 messages were sent again in a split, and the server log then returned their originals. Its replicas now count as holders.
- No wait proves that an event is gone: a backup returned 737 originals, one with a text whose copy was erased. The server now erases an original that returns.
- The event directly behind a gap lacks its parents' IDs, so it and all later ones got new IDs although a member filled the gap. The parents are now found by trying candidates against its ID.
- Moving the restored files changed the time stamp that detects a copied directory, so each second restore warned.

## Limits

These need damage to both copies, or to data that has no copy yet.

- An event behind one that exists nowhere cannot keep its ID, because no peer accepts an event without its ancestors.
- A destroyed redaction is undone until another server returns it. [withheld-rows.md](withheld-rows.md) covers destroyed changes of credentials.
- [rooms-with-gaps.md](rooms-with-gaps.md) has the limits of a room whose events wait behind a gap.
