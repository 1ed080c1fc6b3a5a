# A later demotion of its target in the old room revives a refused ban

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of upgrades, on real servers. **Open.** It also shows at 0aa6b867.
- **How it shows.** In a split after an upgrade, the owner promotes a user to 50 in the replacement. On the other side a moderator at 50 bans that user in the old room, and the ban is copied. The heal undoes it. Later the owner sets the user to 10 in the old room, and the ban applies again. A demotion in the replacement does not revive it.
- **Cause,** by the code. If a decision is concurrent with the copy, `TargetDecisions.getStateAtCopy` returns `getLatestState`. That stops before users' later writes, but not before later copies, so the target's level is the current one.
- **Not fixed.** No fix was attempted: no time was left to test one.
- **Test.** `UpgradeLaterCopyTest.laterDemotionOfItsTargetRevivesNoRefusedBan`, expected to fail.
