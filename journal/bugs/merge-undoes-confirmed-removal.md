# A merge undid the removal of an ignored user

- **Found by** the tester of data losses.
- **How it showed.** After a restore in a split, a running client removed one of two ignored users that only the lost version had. The heal brought that user back.
- **Cause.** Edits were the difference from this disk's list, which had neither user.
- **Fix.** A whole list that adds an entry of the lost version replaces that version, because its client knew it. So does an empty list on a disk without one.
- **Test.** `LostSettingsTest.removalOfALostEntrySurvivesTheMerge`.
- **Cost.** A request does not name the version that it changes. A client that never saw the lost list and adds one of its entries again replaces it too, as any `PUT` does without a loss.
