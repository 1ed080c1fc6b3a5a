# A restored server with a full disk returns a short list of rooms

Open. The tester of the link and seal fixes found it. `FullDiskTest.restoredServerListsNoRoomsWhileItCannotStoreAKnownOne` is expected to fail. No fix was tried.

1. Back up `south`. Its user then joins a second room on `north`.
2. Restore the backup, leave 40 MiB free, and start `south`.
3. After 11 s, `/joined_rooms` answers 200 with one of the two rooms. The status meanwhile shows `recovering` and `incomplete_rooms: 1`.

**Cause.** A full server opens no stream (`Subscription.java:405`), and recovery does not know that. `ProgressDeadline` expires after 10 s, so `PeerComparison.java:265` to `269`
take the server's own refusal for a peer that does not deliver. `RoomRecovery.java:400` then ends the wait. The time without storage should not count.

**Elsewhere.** The total of 60 s (`RoomRecovery.java:395`) also runs without storage. Not tested: a wiped disk, and a disk that fills in the middle of a recovery.

**Release d310361.** It has the bug too.
