# An erased repetition in the old room counted as a user's change

- **Found by** two testers of room upgrades.
- **How it showed.** The unban in the replacement was not repeated. After a restart, the user was banned or demoted again in the replacement.
- **Cause.** The erasure removes the mark.
- **Fix.** An erased ban or level that follows the upgrade counts as a repetition if it has no copy, and the replacement has had such a change of that user. A first attempt wrote a redacted repetition again, to attest it. That missed levels, and a restart before the new event.
- **Test.** `UpgradeOldRoomTest.unbanReachesTheOldRoomAfterTheErasureOfTheRepeatedBan`, `erasedRepetitionOfADemotionIsNotCopiedBack` and `erasedBanThatFollowsTheUpgradeIsCopied`.
- **Cost.** A ban in the old room is lost if it is erased before its copy, and the replacement has already banned and unbanned that user.
