# Concurrent power levels let a demoted moderator's redactions erase text

Found by independent testing of earlier suspicions. An unrelated edit of the levels on the other side replaced a demotion, so the moderator had the redact level in the current state, and the origin confirmed.

A demotion now cancels concurrent redactions whether or not it wins its key: see [the rule](rejoin-activates-canceled-redactions.md), which also has the cost.
Test: `CanceledRedactionTest.concurrentLevelsDoNotApproveRedaction`. The moderator's final level is a separate fault, of resolution.
