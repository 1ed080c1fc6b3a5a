# Events lacked `unsigned.membership`

- **Found by** a comparison with the Matrix specification.
- **How it showed.** matrix-js-sdk could not tell that an unreadable message preceded the join, and reported a missing key.
- **Cause.** The property differs among readers, and rendered events are shared.
- **Fix.** It is added when an encrypted event, or the answer of `/event`, is written. The specification permits omitting it elsewhere, so a backlog still takes shared chunks.
- **Test.** `SpecConformanceTest.eventHasTheMembershipOfItsReader` and `encryptedEventsOfATimelineHaveTheMembershipOfTheirReader`.
- **Cost.** A state lookup and about 20 bytes for each encrypted event.
- **What the fix broke.** Merged power levels got the membership at the last stored change, which is not their position; a synthetic event now has none (`ClientLevelsTest.mergedLevelsAreOneSyntheticEventThatCanBeEdited`). `RemoteDeclineTest` expected `/event` without the property, and now expects it.
