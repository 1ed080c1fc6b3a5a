# A rejoin activated canceled redactions

Found by independent testing of merges. A kick canceled a moderator's concurrent redactions. When the user joined again, at level 0, they took effect and the messages were erased.
A promotion, an unban and the lift of a seal did the same.

## Cause

The written rule was at fault: it judged a redaction by the current membership and the latest demotion. The checker implemented the same rule, and `ConvergenceTest` asked only that servers agree.
One test of `ModerationTest` even used a promotion to activate a redaction.

## Fix

The rule in docs/spec/history.md now ignores the state events that descend from the redaction, and adds that any effective concurrent revocation cancels it, also one that lost its key (`RightRevocations`).
The second part alone was not enough: a redaction is also suppressed when resolution drops the moderator's promotion or join, without any revocation of that user, and a later promotion activated it.

`RightRevocations` keeps the removals and power levels events of each branch in order. Those that are concurrent with an event are one range, which two binary searches find.

## Tests

`CanceledRedactionTest`. `ConvergenceTest` now gives every user all rights back at its end, and requires that no redaction starts to take effect or ignores a revocation by the creator.
All 40 seeds fail on the old code. The checker has the new rule (`canceled-redaction.test.js`).

## Cost

A moderator must repeat a canceled redaction. Servers of earlier releases hide text that upgraded ones show. Text that such a redaction hid, and that is not yet erased, appears again at the upgrade.
Verdicts, state and formats are unchanged. The index holds one reference for each removal, seal and power levels event of a room in which a moderator has redacted.
