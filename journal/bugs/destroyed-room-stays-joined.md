# Clients kept a room that a restore had destroyed

- **Found by:** independent testing of the clients.
- **Symptom:** A room without another server, created after the backup, stayed joined in running clients.
- **Cause:** A sync token names no joined rooms, so the server cannot name a room that it lacks.
- **Fix:** `weft restore` records the joins in rooms that only the replaced data has (`LostJoins`), and the first response after the rollback lists those rooms in `leave`. The web client makes an initial sync after a rollback and keeps the missing room with a notice ([holder counts](holder-count-survives-restore.md)). **Open for other clients** if the replaced data is gone, or if a member that may hold the room is unreachable at that response. Two remedies were considered and not built: room IDs of 32 bytes each do not fit a token of 350 characters, and a digest shows that a room is missing but not which, so the server could only refuse the token, which would stop clients that do not start again by themselves.
- **Test:** `web/test/restore.test.js`. `EndedMembershipTest.roomThatARestoreDestroyedEndsInTheLeaveSection`. `roomThatALostDiskDestroyedEndsInTheLeaveSection` is an expected failure.
- **Cost:** One table. A restore loads the rooms of both stores ([lost joins](lost-join-stays-in-running-client.md)).
