# A wipe copied settings that a user had made after the move

- **Found by** a tester of room upgrades.
- **How it showed.** A user without settings was moved, and then muted the old room. After a wipe or a restore, the new room was muted too.
- **Cause.** The copy was recorded only if there were settings, and each move without a record was repeated.
- **Fix.** Each move stores the new room's tags, even if empty. A copy that does run is passed on to the later rooms of a chain.
- **Test.** `UpgradeMoveTest.settingsThatFollowTheMoveAreNotCopiedAfterADataLoss`.
- **Cost.** One account data entry for each move. A user at the quota gets no record.
