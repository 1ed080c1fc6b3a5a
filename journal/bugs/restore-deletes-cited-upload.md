# A restored server deleted an upload that a lost message cited

- **Found by** independent testing of the operator's tools.
- **How it showed.** The erasure in one room came back before the other room that cited the file.
- **Cause.** Deletion ignored an unfinished recovery.
- **Fix.** The deletion of an upload waits, across restarts, while lost events may return. Meanwhile nobody can read the file.
- **Test.** `MediaTest.restoredServerKeepsAnUploadUntilItsOtherRoomsAreBack`.
- **Cost.** An erased file stays on the disk until the recovery ends: up to seven days beside a server that is down.
