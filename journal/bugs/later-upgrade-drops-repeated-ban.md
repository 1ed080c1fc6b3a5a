# A banned user joined the next replacement

- **Found by** the upgrade tester, on real servers.
- **How it showed.** A ban in a replacement was repeated in the old room. That upgrade was canceled by a heal or withdrawn, and the old room was upgraded again.
  The user, still banned in the old room, was invited to the new replacement and could join it.
- **Cause.** The merge excluded every backward copy, on the assumption that it reads the original. The room of an ended upgrade is not among the merged rooms, so the user's earlier join won.
- **Fix.** A backward copy is excluded only if its `basis` names one of the merged rooms. Any other counts as a write of the old room.
- **Test.** `UpgradeOldRoomTest.laterUpgradeCopiesABanFromAnEndedReplacement`.
- **Cost.** None in speed, availability or formats.
