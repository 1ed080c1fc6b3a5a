# A redacted and repeated tombstone closed the replacement

- **Found by** a tester of rights, as a regression of the fix that copies the changes since a withdrawal.
- **How it showed.** The replacement got the old room's closing levels, and its name and kicks since the upgrade, so members got 403 for messages. After an excluded user's redaction, that happened at the next restart.
- **Cause.** `UpgradeLinks.followsUpgrade` applied the tombstone's redaction also to the events before it, and read the exclusions in the state before those events.
- **Fix.** A redaction counts only for the events that follow it, and the current exclusions apply.
- **Test.** `RepeatedUpgradeTest.redactedAndRepeatedTombstoneCopiesOnlyTheChangesSinceTheRedaction`.
- **Cost.** One ancestry query for each state event that follows a redacted tombstone.
