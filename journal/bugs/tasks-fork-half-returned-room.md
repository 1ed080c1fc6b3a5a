# Background tasks wrote into a half-returned room

- **Found by** the tester of the operator's tools.
- **How it showed.** After a wipe, the server log returned a room without another server over a slow link. The server wrote a deactivated moderator's leave again, which canceled their redaction, and copied a lifted ban again.
- **Cause.** `isRecovering`, which those tasks ask, knew only the comparison with members. Such a room has none.
- **Fix.** A room is also recovering while the log is incomplete, if it has no other joined server or the log has returned a chunk of it. Rooms that were created since the start are exempt. Deferred leaves now ask too.
- **Test.** `SoleRoomCopyTest.prefixOfARoomIsRecoveringUntilTheLogHasReturnedTheRest`.
- **Cost.** With an unreachable replica or a locked log, those tasks, upgrades and erasures wait in such rooms, and their users are told of the recovery. Sends do not wait.
