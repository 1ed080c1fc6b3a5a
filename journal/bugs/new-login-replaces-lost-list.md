# A new login replaced a lost list of ignored users

- **Found by** a review of [an earlier fix](merge-undoes-confirmed-removal.md).
- **How it showed.** After a restore in a split, a user logged in and ignored one user again. The heal dropped the other lost entries.
- **Cause.** A list that repeats a lost entry counted as proof that its client knew the lost version.
- **Fix.** A device that was created after the loss cannot know it, so only its changes are merged.
- **Not fixed.** An older device that never saw the lost version, and a login that names its device ID, cannot be told from one that did.
- **Test.** `LostSettingsTest.listOfALoginAfterTheLossKeepsTheLostEntries`. `listOfAnOldLoginThatMissedTheLostVersionKeepsItsEntries` is marked as expected to fail.
- **Cost.** One row for each login, until the log is complete.
