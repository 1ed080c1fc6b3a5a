# A wiped departed server did not get its report back

- **Found by** a tester of reported redactions.
- **How it showed.** After a wipe, a server without a joined user served redacted texts until a top-level server answered. Its second report forked its chain.
- **Cause.** Members listed and served only the past of its removal, and a report follows the removal.
- **Fix.** They list and serve its last event instead, if that adds only its own merge and erasure events to that past (`RoomServers.findLastPositionAfterRemoval`).
- **Test.** `DepartedRedactionTest.wipedServerGetsItsReportBack`.
- **Limits.** A report that cites any other event, such as one concurrent with the removal, is not returned, because its past could disclose history. Members of 0.4.0 return none.
- **Reverted.** The simulator's rule on read rights failed in random runs (`NewestVersionRunTest`, seeds 12 and 40): members sent a removed server events that it may not read. The test is expected to fail again.
