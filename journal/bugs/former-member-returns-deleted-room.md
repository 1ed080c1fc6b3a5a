# A former member returned an outdated copy of a deleted room

- **Found by** the core tester.
- **How it showed.** Without any fault, a server fetched a room again right after deleting it. It then admitted a join to that copy, which split the room, and it hid new invites.
- **Cause.** A server that had left earlier still listed the deleting server as joined, which that server took for a canceled removal.
- **Fix.** `RoomList` names the rooms that its sender has left, and a deleted room is not fetched from such a sender.
  Comparing the listed own event with the tombstone was rejected: it fails for a kicked server, whose last event is the same in both copies.
- **Test.** `RoomTombstoneTest.formerMemberReturnsNoOutdatedCopy`.
- **Cost.** An optional field of one byte a page. Earlier releases do not send it, so their copies still return.
