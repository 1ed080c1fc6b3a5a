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

## Repeated state events

- **Found by** the same tester (DATA-53).
- **How it showed.** The repair after a returned original repeated a later topic. A redaction of that topic left its text in the repetition, which was the current state.
- **Cause.** No replacement linked the two events.
- **Fix.** `SupersededState` states a replacement with the repetition, if that has the same sender and the text. It follows the source, so no restore takes the source for an unrepaired original.
  The origin [no longer erases a state original before its copy](canceled-redaction-erases-current-original.md), so the source keeps its text.
  A later rebuild leaves the ID of a source in a redaction as it is, if the gap has destroyed the repetition.
- **Test.** `ReissuedStateTest.redactionOfALaterTopicReachesItsRepetition`, `ReissueDuringSplitTest.redactionOfARepeatedTopicOrOfItsRepetitionHidesAndErasesBoth` and `reissuedRedactionNamesTheSourceOfADestroyedRepetition`.
- **Cost.** One erasure event for each such repetition. A redaction of the repetition removes the source too.
- **Open.** A replacement links only events of one sender. A substitute repeats a membership without its reason, but a setting that controls access in full, and a redaction of the source leaves that setting (`ReissuedStateTest.redactionOfASettingReachesItsRepetitionByASubstitute`).
