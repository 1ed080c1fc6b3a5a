# Eight million events

## Problem

A server wrote 8.1 million messages in 104 rooms through its client API, the largest with 1.9 million. It then ran on one core of a busy host, with a warm page cache. The targets are a restart in 3 s, a backup in 2 minutes, and a search's first page in 1 s.

| | Before | Now |
|---|---|---|
| Serving after SIGKILL, three runs | 4.8, 4.7 and 6.7 s | 2.1, 2.0 and 1.9 s |
| Its first `/messages` page, with the other server down | 5.8, 5.8 and 7.5 s | 3.2, 3.3 and 3.2 s |
| Backup, one run | 602 s, in an earlier run with another history | 92 s |
| Search for a common word | 4.4 to 5.4 s | 0.07 to 0.25 s |
| For a rare or absent word, without filters; with them | 5.7 s; 0.6 s | 0.4 s for a partial page; 0.4 to 0.6 s for all |
| For two letters that never occur, or eight common words | 6 to 8 s | 0.3 to 0.4 s for a partial page |

The searches in the first column ran on the new code before it had stored any time span, so that it read everything, as the old code did.

## The start

A profile had 1 s in `Mirror.findNewestName`, which ran a pattern over all 1,160 files for each of them. A compaction that the last kill had interrupted took 0.8 s of the core, so compactions now wait until the server listens. The two were not timed apart.
About 1 s of compilation and 0.8 s of replaying each room's last rows remain.

## The backup

Most of it verified one Ed25519 signature for each of the server's own events. An event's ID covers its predecessor, so the last signature of a chain proves all of it. The backup checks those and every hash, and checksums cover the other signatures' bytes.
`weft verify` and `weft restore`, whose input may come from anywhere, still check all. Threads would have gained at most the four cores of a Raspberry Pi. The backup's purge also [copies less](full-disks.md).

## Search

The scan read every room to its start, because timestamps do not follow positions: a heal appends old events, and clocks are wrong.

| Option | Outcome |
|---|---|
| An inverted index | Not built, for the reasons of [search.md](search.md) |
| The history order's summaries as bounds | Not built. They have no least timestamp, so a later page could not skip what an earlier one had read |
| **The least and greatest timestamp of each block** | 16 bytes for 512 events. The scan takes the newest block of all rooms first, and stops when no block can enter the page and the count is settled |
| **A limit on a page's work** | A query that passes every filter and matches nothing must read 1.3 GB, which no SD card does in a second. Its page ends early, possibly empty, with a token below which everything is unread |

So "any search in a second" holds for the first page, not for the answer: such a query needs about twenty pages. The limit counts events and not time, so that results do not depend on load.
Blocks without a span are read whatever the limit. After an upgrade, storing the spans of 8 million events takes about a minute. One future timestamp in every block makes the second page read them all.

## Packs

Stored packs were a seventh of this database. They expire after a week of running time, which only a simulated test has exercised. Their files are rewritten once more when that happens.
