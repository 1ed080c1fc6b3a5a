# A repeated tombstone copied no members or settings from after the withdrawal

- **Found by** the last tester of the upgrade fixes.
- **How it showed.** A newcomer stayed in the closed room, a kicked user stayed in the replacement, and that was not encrypted.
- **Cause.** One predicate decided both whether a change is copied and whether it revokes earlier changes of the replacement. An earlier fix had turned off both.
- **Fix.** Such a change is copied, and binds only from its copy on.
- **Test.** `UpgradeRevocationTest.repeatedTombstoneCopiesTheMembersAndStateThatFollowedTheWithdrawal`.
- **Cost.** None.
