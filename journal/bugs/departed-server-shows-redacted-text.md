# A server that has left shows a redacted text for seven days

- **Found by** the caveats tester.
- **How it shows.** A former member on a connected server without a joined user still gets a message 60 s after a moderator has redacted it.
- **Cause.** Such a server may not read the redaction, and pulls only proofs, which wait for the quarantine.
- **Attempt.** In 8805ca79 it also pulled the targets of unconfirmed redactions from the top-level servers of its last state, and hid them. That ended the disclosure on real servers.
  `RandomRunTest` then failed at seed 133: two servers with the same events served different histories, which breaks P6. 86f6e6f5 exempted such events in the checker and in the promises.
  Both commits are reverted, because a fix may not weaken a promise.
- **What is left.** Either P6 counts a report as part of what a server holds, or the report becomes a signed event that the departed server may store, as an erasure event is.
- **Test.** `DepartedRedactionTest`, expected to fail.
