# After a restore, a bridge got the messages sent since its alias was deleted

- **Found by** the tester of files and bridges.
- **How it showed.** A backup was taken, the bridge deleted its alias and left, and 10 messages followed. After the restore it got all 10.
- **Cause.** The alias's open range came from the backup, and its deletion from the server log. The range was then closed at the end of the recovered log.
- **Fix.** `AliasRanges` stores the log length at which the alias was last known to exist. A range that no request has closed ends there.
  While the server log is incomplete, an open range covers nothing beyond that length, and a room that the service follows only by the alias waits.
- **Test.** `ServiceAliasRestoreTest.restoreGivesNoEventFromAfterTheDeletionOfTheAlias`.
- **Cost.** One row for each such room and service, written with each batch. After a restore, such a room waits for the complete server log, and the service misses the undelivered events between the backup and the deletion.
- **Not covered.** The bounds are not replicated. The range stays open if, since the backup, the alias was deleted and then created again, or the room was upgraded.
