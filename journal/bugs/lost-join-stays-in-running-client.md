# Clients kept a room whose join a restore had lost

- **Found by:** independent testing of the clients.
- **Symptom:** A user joined a local room after the backup. After the restore, `/sync` had the room in no section, and matrix-js-sdk listed it as joined.
- **Cause:** `LostJoins` recorded only the joins in [rooms that the backup lacks](destroyed-room-stays-joined.md).
- **Fix:** It records each local user's first join that follows the backup's member event, even if that join has ended. Deleting a row once the user has a later member event failed in the random test, for clients that miss two restores. So rows stay, and a later rollback can repeat a `leave`.
  **Open**, as for a destroyed room, if the replaced data is gone, or if a member that may hold the join is unreachable at the first response.
- **Test:** `EndedMembershipTest.joinThatARestoreLostEndsInTheLeaveSection`, `SyncGapPropertyTest.clientListsALocalRoomAsJoinedOnlyIfItIsAfterRestores`. In `ResumedClientPropertyTest` every event survives on the other server, and the user joins at the end.
- **Cost:** Every restore loads the rooms of the backup, and then those of the replaced data.
