# Deleting a copy of a room

## Problem

Nothing could remove a room from a store. A join that failed midway kept its part of a private history for good. A bundle of data format 6 marks no room as an invitee's, so a recovering server kept the rooms of declined and withdrawn invites.

## The operation

`RoomRegistry.deleteRoom` deletes the room's row in `ROOMS` and writes a tombstone, in one commit. Listeners drop their references. `DeletedRooms` then reads at most 1,024 rows or about 4 MiB in a slice.
The next start sweeps once more and removes the tombstone, which covers a crash and a late write of a running job. A room number is never reused, so caches and sync tokens need no invalidation, and a new fetch can run beside the sweep.

| Option, not built | Assessment |
|---|---|
| Fetch into a staging area, as bundles do | A join must authorize and resolve what it fetches, which needs the room's tables. It could not free a forgotten room |
| Delete all rows in one task | The batch and the pause grow with the room |
| Range deletions of RocksDB | Every wrapper of the store, and the repair of a damaged one, would have to understand them. Two tables have no such range |
| Reload the server after a deletion | No listeners are needed, but every connection closes |

Two dependencies were not obvious. The number of the last sync change was the greatest among the stored rooms, so it is now stored at a deletion. And a copy can be the only evidence that an invite has ended, so that goes into its reports.

The sweep scans all of `MEDIA_CITATIONS`, `DECLINE_EVENTS` and `TRANSACTIONS`, whose keys do not start with the room.
[disk-space.md](disk-space.md) covers the deletion of a room with own events.

## When to delete

The rules are in [docs/spec/invites.md](../docs/spec/invites.md#copies-without-a-join). Deleting at every failure would keep a large room from ever crossing a link that fails often, so a retryable failure keeps the copy for 6 hours. That figure is a judgment, not a measurement.

Staging every unmarked room of an old bundle would avoid the import. But a member's bundle of that release can carry an invite only as an event of the room, and a recovering server needs its own events.
So a room is staged only if its writer has reported a pending invite, or the bundle carries one, and, after a loss, its heads name no missing event that may be this server's. Any other is imported and then judged.
A former member keeps all of it: the log cannot drop a suffix, and the bundle's signatures may cover its own events' past only together with later events.
