# A server that has left shows a redacted text for seven days

- **Found by** the caveats tester.
- **How it shows.** A former member on a connected server without a joined user still gets a message 60 s after a moderator has redacted it.
- **Cause.** Such a server may not read the redaction, and pulls only proofs, which wait for the quarantine.
- **Attempt.** In 8805ca79 it also pulled the targets of unconfirmed redactions from the top-level servers of its last state, and hid them. That ended the disclosure on real servers.
  `RandomRunTest` then failed at seed 133: two servers with the same events served different histories, which breaks P6. 86f6e6f5 exempted such events in the checker and in the promises.
  Both commits are reverted, because a fix may not weaken a promise.
- **Fix.** The departed server writes the top-level server's signed statement into the room, as an erasure event ([the rules](../../docs/spec/erasure.md#reported-redactions)). The view reads only stored events, so P6 is unchanged. The checker's exemption of a pulled proof became narrower: it had counted a reported event as shown once its proof arrived, which failed three random seeds.
  A report is in force only while every event with a sender is its ancestor, so it ends on a member at the redaction or at any message. The signature covers the report's citations, so a canceled statement cannot be replayed.
- **Rejected.** An unsigned report would let any departed server hide texts on the members of a quiet room. The redaction itself would tell a banned server who wrote it, when, and after which events.
- **Test.** `DepartedRedactionTest`.
- **Cost.** A pull subject and feature, and a bundle record. Each departed server that holds a target adds an event of about 250 bytes and 11 more for each target, and its timer for deleting the forgotten room starts again.
  A hostile moderator's server with a departed accomplice can hide texts on members until the room's next event; it could redact them anyway.

Release 0.6.0 replaced the report events with rows ([why](../reported-redactions.md)).
