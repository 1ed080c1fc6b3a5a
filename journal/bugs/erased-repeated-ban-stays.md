# An erased repetition of a ban stayed in the old room

- **Found by** a tester of room upgrades.
- **How it showed.** The unban in the replacement was not repeated.
- **Cause.** The erasure removes the mark, so the copy counted as a user's ban.
- **Fix.** A redacted repetition is written again, and each repetition attests the earlier ones.
- **Test.** `UpgradeOldRoomTest.unbanReachesTheOldRoomAfterTheErasureOfTheRepeatedBan`.
- **Cost.** One event for each such redaction. If every server that could repeat it restarts between the erasure and that event, the ban still counts as a user's.
