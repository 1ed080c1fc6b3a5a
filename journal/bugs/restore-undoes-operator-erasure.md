# A restore undid an operator's erasure

- **Found** in the work on [restored texts](restore-returns-erased-text.md).
- **How it showed.** An operator erased a redacted text of an unreachable origin and then restored an earlier backup. `weft erase` listed the text as stored again.
- **Cause.** That erasure has no proof and no event. Its only trace was the erased row, which a restore cannot read from damaged data.
- **Fix.** The erasure stores its code, with the room's ID, among the accepted codes, which a restore copies. Each start erases those events again, and a missing one when it returns.
- **Not covered.** Erasures from before format 6 left no such record, and unreadable data has none. Repeat them.
- **Tests.** `EraseCommandTest.aRestoreKeepsALaterErasureByTheOperator` and `anErasureByTheOperatorIsRepeatedOnAnEventThatReturnsAfterARestore`.
- **Cost.** One row, and one lookup at each start, for each such erasure.
