# A wiped departed server did not get its reports back

- **Found by** a tester of reported redactions (RIGHT-33).
- **How it showed.** After a wipe, a server without a joined user served redacted texts until a top-level server answered. Its second report forked its chain.
- **Cause.** Members list and serve only the past of its removal, and a report follows the removal. The server log omitted the report, because members held it.
- **A fix that was reverted.** Members served the report too. That broke the simulator's rule on read rights (`NewestVersionRunTest`, seeds 12 and 40), which permits no event outside the past of a removal.
- **Fix.** Members send nothing more. The departed server keeps the events outside the past of its removal in its own server log, as the room's tail, while its last event is a merge or erasure event (`MemberCopies.findUnreturnableStart`). That includes the concurrent events that a report cites.
- **Test.** `DepartedReportLossTest`, with `ReadRightsChecker`: a leave, a ban and a concurrent ban, each with three reports and three losses. It replaces `DepartedRedactionTest.wipedServerGetsItsReportBack`, whose servers had no server logs.
- **Cost.** Chunks in the server log for each such room, until the server joins again or deletes the room. No format changes.
- **Limits.** A reachable replica of the server log must hold the tail. There is none for over 1,024 events, or before a member has confirmed the removal, which takes 30 s after an own leave. `reportReturnsAfterMoreConcurrentEventsThanATailHolds` has 1,100 events, and is expected to fail.

Release 0.6.0 replaced the report events with rows of the server log ([why](../reported-redactions.md)), which removed these limits.
