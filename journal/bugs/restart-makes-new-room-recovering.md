# A restart made a new room count as recovering

- **Found by** a review of the wait for rooms without another server.
- **How it showed.** After a wipe with one dead replica and a restart, a room that was created since the wipe kept its deactivated users, and answered denials and upgrades with 503.
- **Cause.** Only the memory recorded that the room followed the loss.
- **Fix.** `AuthoredEvents` stores the ID of the loss with each room that a client creates. A later loss has another ID, so the room waits again. That includes an unlock of the log, after the next restart.
- **Test.** `SoleRoomCopyTest.roomThatIsCreatedAfterAWipeIsNotRecoveringAfterARestart`.
- **Cost.** One row for each such room, until the comparison ends.
