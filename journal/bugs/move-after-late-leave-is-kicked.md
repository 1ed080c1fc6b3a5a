# A moved user was kicked at once (RIGHT-7)

- **Found by** the upgrade tester.
- **How it showed.** A user joined and left a public room during its upgrade in a split, joined it again, was moved, and was kicked from the new room.
- **Cause.** The rejoin follows the upgrade and is not merged, and a move superseded no leave.
- **Fix.** A move supersedes a leave after which the user has joined the old room again.
- **Test.** `UpgradeOldRoomTest.rejoinAfterAConcurrentLeaveStaysInTheReplacement`.
- **Cost.** None.
