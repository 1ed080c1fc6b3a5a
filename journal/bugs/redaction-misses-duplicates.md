# A redaction missed the duplicate of a reissued event

- **Found by** the tester of the data fixes.
- **Tests.** `ReissueDuringSplitTest` has the first two rows, and `ReissuedEventRecoveryTest` the others.

| How it showed | Cause | Fix |
|---|---|---|
| A late member's redactions of a topic and of a ban's reason left both readable in the copies | `Replacements` followed links only for messages | It follows them for state events too |
| A redaction of a state copy left the text in an original that was current | Links led only from the original to the copy | For state events they lead both ways, and the origin erases the original after the copy |
| A departed server showed the copy of a redacted original | `RedactionAnnouncer` reported only the event that the redaction names. So did the operator's list of unconfirmed redactions | Both use `Redactions.listTargets` |
| A member that had stored a replacement under 0.4.0 ignored it after its upgrade | Replacements were indexed only at an append | `ReplacementScan` reads the stored events once |

- **Cost.** The first start after an upgrade reads the row of every event in the background. Until that ends, the member shows what it showed before, and commands that wait for the eraser wait longer.

## Open

No replacement links an event that the repair has repeated to its source (`ReissuedStateTest.redactionOfALaterTopicReachesItsRepetition`).
A replacement counts only for its origin's own events. It also makes the origin erase the source, and treat it as an original after a restore. No code was tried.
