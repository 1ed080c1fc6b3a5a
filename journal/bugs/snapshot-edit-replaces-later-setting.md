# A snapshot's edit replaced a later setting

- **Found by** a review of the merge of settings.
- **How it showed.** A volume was rolled back to a snapshot from an unfinished recovery. A change of one tag in a split then returned another tag to the snapshot's value.
- **Cause.** The merge applied every recorded edit to the returned version, although that version descended from the snapshot's edits.
- **Fix.** Each edit names its write, and the merge skips those that the returned version vector contains. A depth alone would not do, because a merge with an outdated replica raises it.
- **Test.** `LostSettingsTest.rollbackToAnUnfinishedRecoveryReturnsNoSettingToTheSnapshotsValue`.
- **Cost.** About 13 bytes for each edit in place of 4. A version vector holds 16 runs, so an edit of an older run is still applied.
