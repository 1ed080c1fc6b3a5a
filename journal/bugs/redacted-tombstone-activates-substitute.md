# A redacted tombstone activated a banned user's earlier substitute

- **Found by** the tester of the last fixes. The fix for an upgrade after a withdrawal had caused it.
- **How it showed.** An administrator sent an `org.dunmore.weft.tombstone` while an upgrade was in force, and was then banned in the replacement. The redaction of the real tombstone moved all members to that user's room.
- **Cause.** A substitute had to follow the ended tombstone's event, not its end.
- **Fix.** After a redaction, the substitute must follow that redaction.
- **Test.** `UpgradeLinkTest.redactedTombstoneMovesNobodyToTheRoomOfABannedUsersSubstitute`.
- **Cost.** None.
