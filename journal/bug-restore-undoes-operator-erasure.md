# A restore undoes an operator's erasure (open)

Found in the work on [restored texts](bug-restore-returns-erased-text.md). An operator erased a redacted text of an unreachable origin and then restored an earlier backup. `weft erase` listed the text as stored again.

**Cause.** That erasure is local, and `weft restore` does not copy it from the replaced data. No fix was tried. Run `weft erase ROOM EVENT` again.

**Test.** `EraseCommandTest.aRestoreKeepsALaterErasureByTheOperator`, expected to fail.
