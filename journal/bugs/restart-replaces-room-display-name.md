# A restart during a recovery replaced a room's display name

- **Found by** a review of the fix for lost profiles.
- **How it showed.** A user changed the profile during a recovery, and then set another name for one room. After a restart, the profile's name replaced it.
- **Cause.** The pending update was stored, but the fact that a client had written the later member event was only in memory.
- **Fix.** That event's ID is stored beside the pending update.
- **Test.** `RoomDisplayNameRecoveryTest.displayNameOfARoomSurvivesARestartDuringARecovery`.
- **Cost.** One row for each such member event, until the updates end.
