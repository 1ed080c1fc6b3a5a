# The next upgrade repeated a declined invite (RIGHT-16)

- **Found by** the upgrade tester.
- **How it showed.** A user declined the invite to a replacement, and was invited to the replacement of that room.
- **Cause.** The copier asked whether the first room's invite was declined, but not its copy.
- **Fix.** The decline of its newest copy in any earlier room counts too.
- **Test.** `UpgradeMoveTest.nextUpgradeDoesNotRepeatAnInviteWhoseCopyIsDeclined`.
- **Cost.** None.
