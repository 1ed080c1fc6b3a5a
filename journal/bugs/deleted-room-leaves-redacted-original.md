# A redacted state original stayed stored once its origin had deleted the room

- **Found by** a tester of the fixes, on real servers. The [fix of DATA-59](canceled-redaction-erases-current-original.md) caused it.
- **How it showed.** The copy of a redacted topic was erased. The original was hidden, but stayed in the export for good.
- **Cause.** Members requested a proof only for the latest copy. Only the origin's `ReissueReview` erased originals, and it needs the room.
- **Fix.** A redaction of a state event stays queued until each duplicate has a proof (`Eraser.findUnerasedTarget`). One quarantine covers all.
- **Test.** `ReturnedStateErasureTest.originThatHasDeletedTheRoomConfirmsTheErasureOfBoth`.
