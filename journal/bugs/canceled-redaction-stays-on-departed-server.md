# A canceled redaction stays in force on a departed server (open)

- **Found by** a tester of reported redactions.
- **How it shows.** A heal cancels a redaction while the departed server is cut off, and the top-level server restarts. The message stays hidden until the daily pull or a restart of the departed server.
- **Cause.** Pending notices and the list of announced targets are only in memory, so after a start the cancellation is no change.
- **Attempt.** A notice to every departed server after a start, in each room with unconfirmed redactions, did not make the test pass, and was reverted.
- **Untried.** Store the pending notices, or after a start notify each departed server whose last event is a report.
- **Test.** `DepartedRedactionTest.cancellationIsAnnouncedAfterARestartOfTheTopLevel`, expected to fail.
