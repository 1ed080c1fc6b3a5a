# A wipe just after a move lost the user's tags and push rules for the new room

- **Found by** the record check.
- **How it showed.** The join returned from other members, but the copied settings had reached no replica, and were never copied again.
- **Cause.** The join counted as the record of the copy, although the two are replicated separately.
- **Fix.** The new room's tags, which are in the server log with the other settings, are that record. A move without them copies again.
- **Test.** `UpgradeMoveTest.settingsAreCopiedAgainIfADataLossRemovesOnlyTheirCopy`.
- **Cost.** An empty `m.tag` for each moved user without tags for the room.
