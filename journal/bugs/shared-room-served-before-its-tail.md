# After a restore, a shared room is served while a replica is still returning its tail

- **Found by** a tester of full disks and data loss, on real servers.
- **How it shows.** A room's other member is down, so a redaction and a ban are only in the log's tail. After a restore, with free space and a connected replica, the banned user reads the redacted text, and their send gets 200. That lasted 2.4 s for 24 MB on loopback, 6 s for 300 messages at 128 kbit/s, and 1 s after a paused import resumed. It ends when the tail has arrived. Nothing is lost. It is no regression: 0aa6b867 shows it too.
- **Cause.** `CatchUpInterceptor.isReady` exempts a room with another server from `isRoomReady`. `ServerLog.awaitsImport` covers only retried tails and paused rooms, the latter only while there is import work. There is none between two deliveries of the replica, and `advanceLog` then clears the paused rooms.
- **Fix.** The server could not know which rooms have chunks on a replica, which lists only opaque IDs. A replicated row now marks each room whose chunks no member has confirmed, and rows return before chunks. Such a room waits like one without another server. That replaced the set of rooms whose import had paused.
- **Rejected.** Waiting only if no member has answered: a member that returns with the restored server confirms the room without its tail. Making every room wait: a large room without another server would delay all others for up to 60 s.
- **A second cause.** The 60 s for which clients wait for a replica ran while the disk was full, and nothing could be fetched. They now restart once there is space.
- **Tests.** `SoleRoomCopyTest.sharedRoomWaits…`, and `roomThatAMemberHasConfirmedDoesNotWaitForTheChunksOfOtherRooms`.
- **Limits.** A tail that release 0.5.0 wrote has no row until 0.6.0 has started on that disk. The wait ends after 60 s.
- **Related.** [A tail that a full disk cannot fetch](paused-import-shortens-shared-room.md) needs a disk that is full at the time of the request.
