# A demotion that lost canceled a ban

- **Found by** the moderation tester.
- **How it showed.** One side demoted a user from 75 to 50, the other to 0, where a moderator of 50 banned them. After the heal the user had 0, was joined, and could send.
- **Cause.** A target's level was the maximum of all concurrent writes, so the 50 counted although it lost.
- **Fix.** In `org.dunmore.weft.3` a write that loses to the reader's own base is omitted ([design](../room-version-3.md)). `org.dunmore.weft.2` is released, and keeps the fault until the room is upgraded.
- **Test.** `LevelReadingTest.secondDemotionOfItsTargetCancelsNoBan`, `RegisterCorrectionTest`, `HistoryEnumerationTest`.
- **Cost.** A new room version, which 0.4.0 cannot join.
