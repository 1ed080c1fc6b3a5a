# A server that had left showed a redacted text for seven days

- **Found by** the caveats tester.
- **How it showed.** A former member on a connected server without a joined user still got a message 60 s after a moderator had redacted it.
- **Cause.** Such a server may not read the redaction, and pulled only proofs, which wait for the quarantine.
- **Fix.** It also pulls the targets of unconfirmed redactions from the top-level servers of its last state, and hides them. A report replaces the last one of its source, so a canceled redaction shows the text again at the next pull.
- **Test.** `DepartedRedactionTest`.
- **Cost.** The feature `redaction-pulls` and the table `REPORTED_REDACTIONS`. It needs a connection to a top-level server of this release.
