# A recovering origin erased the copy of a redacted state event, but not its original

- **Found by** a tester of the fixes, on real servers. The [fix of DATA-59](canceled-redaction-erases-current-original.md) caused it.
- **How it showed.** After a restore, with one member server down, the author redacted a duplicated topic. The original's text stayed in every export.
- **Cause.** During a recovery, `ReissueReview` searched for erasable originals only if the number of state events had changed. An erasure does not change it.
- **Fix.** Each request for a review repeats the search.
- **Test.** `ReturnedStateErasureTest.recoveringOriginErasesBothAfterTheirAuthorsRedaction`.
