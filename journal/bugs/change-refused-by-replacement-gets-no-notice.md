# A change that a replacement refused or overrode got no notice (RIGHT-14)

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a reading of the upgrade rules; a test confirmed it.
- **How it showed.** A moderator's ban in a split held in the old room but not in its replacement, and the moderator was not told.
- **Cause.** Notices covered only the merges within one room.
- **Fix.** After each reconciliation, `LostWrites` lists the local users' late changes whose value did not win, and that no write of a later room follows.
- **Test.** `UpgradeMergeTest.senderOfARefusedChangeGetsANotice` and `onlyAnOverriddenChangeGetsANotice`.
- **Cost.** A second pass over the changed keys. A server without a member in the new room sends none.
