# Rows that a destroyed write may have replaced

## Problem

One inverted bit in the newest table of data without a mirror made replaced passwords, revoked tokens and deactivated accounts work again. The salvage took the
newest *readable* version of each row, and the destroyed block had held the newer ones. A write-ahead log that lost its end had the same effect without a rebuild.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Use the rows, and warn | The earlier design. Nobody can repeat another person's logout |
| Refuse all credentials after any rebuild | One bit in an old message locks out every user |
| Delete uncertain rows | An outdated replica then returns a password that the disk knew to be replaced, and a server without a replica loses its list of accounts |
| Keep the rows in their tables with a mark | The server uploads them to a new replica, whose equal digest would then confirm them |
| **Move uncertain rows aside with their versions** | Chosen. An absent row already gets 503 and is fetched, as after a wipe |

`MANIFEST` gives each table's range of keys and its greatest sequence number, and the intact blocks narrow that range. The sequence numbers of the write-ahead log are
consecutive from the last flush to `CONFIRMED`, so each loss there leaves a gap. RocksDB lists the tables of a manifest only through an open database, so the salvage parses it.
`RowSalvageTest.everyWrongRowIsUncertain` applies four kinds of damage to each file, and requires that every wrong row is uncertain.

## Further faults that the design exposed

- A compaction into the last level drops deletions and zeroes sequence numbers. An obsolete table or its copy in the mirror therefore outranked the live rows. Unlisted files now supply only uncertain keys.
- A current row whose index entry was destroyed got the lowest version, so an outdated replica undid an intact password change. It now gets a new version.
- A read error in `CURRENT` or `CONFIRMED` failed the rebuild that it caused.
- A page that stayed unreadable after its repair was repaired in an endless loop. It now causes a rebuild, which reads the copy.
- One unreadable sector of a copy condemned all 16 pages of its chunk, which were then overwritten from a possibly damaged original.

## Limits

- A change that was destroyed with its index entry, before any replica had it, exists nowhere. The remaining disk and the replicas are the same as after a destroyed write to
  another key. So a server can either trust its replica, as after a dead disk, or never recover an account without the operator. It trusts the replica.
- Profiles, account data and the other tables keep an uncertain value. Their absence is no refusal but another answer, which is wrong for every unchanged row, and which clients
  overwrite. One lost record of the log would hide all of them. The remaining disk is the same whether the destroyed write changed this row or another, so without a replica a server can only refuse every such read, against P3, or serve the last readable value.
- Where the destroyed write can have had any key, a server without a reachable replica locks every older account. `weft accept-withheld-rows` leaves that risk to the operator.
