# A restored server with a full disk returns a short list of rooms

Found by independent testing of the link and seal fixes.

1. Back up `south`. Its user then joins a second room on `north`.
2. Restore the backup, leave 40 MiB free, and start `south`.
3. After 11 s, `/joined_rooms` answers 200 with one of the two rooms. The status meanwhile shows `recovering` and `incomplete_rooms: 1`.

**Cause.** A full server opens no stream, and recovery does not know that. `ProgressDeadline` expires after 10 s, so `PeerComparison`
take the server's own refusal for a peer that does not deliver. `RoomRecovery` then ends the wait.

**Fix.** While a proven event is missing and there is no storage, room lists and the incomplete rooms wait without a timeout. That time does not count toward the 60 s, and each peer has 10 s again afterwards.

**Tests.** `FullDiskTest.restoredServerListsNoRoomsWhileItCannotStoreAKnownOne`.

**Cost.** Such a server answers an initial `/sync` with 503 until it has space. Its other rooms stay readable.

**Release d310361.** It has the bug too.
