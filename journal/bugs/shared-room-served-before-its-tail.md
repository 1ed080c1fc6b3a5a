# After a restore, a shared room is served while a replica is still returning its tail

Open.

- **Found by** a tester of full disks and data loss, on real servers.
- **How it shows.** A room's other member is down, so a redaction and a ban are only in the log's tail. After a restore, with free space and a connected replica, the banned user reads the redacted text, and their send gets 200. That lasted 2.4 s for 24 MB on loopback, 6 s for 300 messages at 128 kbit/s, and 1 s after a paused import resumed. It ends when the tail has arrived. Nothing is lost. It is no regression: 0aa6b867 shows it too.
- **Cause.** `CatchUpInterceptor.isReady` exempts a room with another server from `isRoomReady`. `ServerLog.awaitsImport` covers only retried tails and paused rooms, the latter only while there is import work. There is none between two deliveries of the replica, and `advanceLog` then clears the paused rooms.
- **Why it is not fixed.** It was found too late to test a change, and none was tried. The tester's proposal: a shared room whose members have not answered waits for a returning replica, like a room without another server.
- **Tests.** `SoleRoomCopyTest.sharedRoomWaitsWhileAConnectedReplicaReturnsItsTail` and `sharedRoomWaitsForTheRestOfItsTailAfterAPausedImport` are expected to fail. They check `RoomRecovery.isServing`, which also releases bridges and the server's own writes.
- **Related.** [A tail that a full disk cannot fetch](paused-import-shortens-shared-room.md) needs a disk that is full at the time of the request.
