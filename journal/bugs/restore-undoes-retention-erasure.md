# A restore or a wipe within 30 s of a retention erasure undoes it

Fixed in 0.6.0 ([how](../replicated-erasure-decisions.md)).

**Open.**

- **Found by** the tester of retention, on real servers, in 4 of 4 runs.
- **How it shows.** An origin erases a message for retention, and the policy then grows. The server stops within 10 to 30 s of the erasure, and is wiped or restored from a backup that has the text. Clients get the text again, and no member erases it. Under an unchanged policy the message expires and is erased again.
- **Cause.** `RetentionEnforcer` queues the proof behind the republication delay, so only the origin's disk has it. The server log records the erasures of an operator and of a departed origin, but not these. A restore takes no erasures from the replaced rows of events that the backup has.
- **Why it is not fixed.** Two changes were considered, and neither was built. Recording each erasure, as `Eraser.eraseForOperator` does, adds a permanent replicated row for every expired message, and `OperatorErasures` loads all of them at each start. Publishing at once only shortens the window, and writes more erasure events. A fix needs a record that is deleted once the proof is published, or a restore that reads the replaced queue of proofs.
- **Test.** `RetentionTest.restoreKeepsAnErasureWhoseProofWasNotYetPublished`, expected to fail. Its control is `restoreKeepsAnErasureWhoseProofWasPublished`.
