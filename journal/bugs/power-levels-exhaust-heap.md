# Power levels events exhausted the heap

Found by independent testing of the clients. One user, within the default rate limits, ended a server in two minutes with 890 power levels events of 8,000 entries each.

## Cause

Every accepted event kept its `PowerLevels` in the heap, at up to 570 KiB. Three more structures grew with the content: each name in `users` or `additional_creators`
became a state key for good, `MessageRestrictions` kept each type that ever had a level, and `UserChanges` kept each changed user.

The tests missed it because the only test of retained heap, `ForkFloodTest`, sends small events.

## Fix

- The levels of an event are one sorted byte array (`LevelTable`), in the table `LEVEL_TABLES`, behind a cache of 4 MiB for all rooms. Only uncommitted tables stay in the heap.
- Tables hold names, so a listed name takes no state key. `MessageRestrictions` is a filter of 4,096 bits, and `UserChanges` has at most 16 hashes. Both only select a faster path.
- A start reads no table: a sender's level is computed at its first use.
- Earlier data opens unchanged. Its tables are parsed from the log, whose remnants keep all levels. Its keys that no event uses stay out of the hash table. One enters it when it is read,
  because the row of an inert event, or a later join, can refer to it.

| Considered | Why not |
|---|---|
| A limit on what local users send | Peers deliver such events, and stores hold them |
| Migrate earlier data to tables | A difference of 10 bytes can stand for a table of 64 KiB, so the migration's writes have no useful bound. `verify` must also open a backup without writing |
| Rebuild earlier tables from the stored differences | A walk down the lineage is then quadratic |
| Parse every table from the log | A miss would cost a JSON parse, which a hostile history can repeat in each resolution |

## Tests

`StateMemoryTest` measures the origin, a peer and the restarted peer. `StoredLevelsTest` opens a store that the classes of d310361 wrote. The reference comparison in `StateGraphPropertyTest` is unchanged.

## Cost

- The data format is 6, because earlier releases would read the new events' levels as unchanged.
- Each power levels event takes up to twice its content again on disk, before compression. Comparing two tables is linear in their size, not in their difference.
- Registration reserves the names in a room's current levels, and no longer those that only replaced levels listed.

Small state events had the same effect: see [their entry](state-events-exhaust-heap.md).
