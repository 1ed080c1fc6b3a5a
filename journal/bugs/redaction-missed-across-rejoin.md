# A client kept a message that was redacted between a leave and a rejoin

Found by the record check, in a room with the visibility `joined`.

**Cause.** A page omitted a redaction that the user may not read, without a look at its target. The window of a rejoin had no redactions at all.

**Fix.** Both send a synthetic redaction, which has the target's sender and time. The target may also be an event that the user reads only as state.

**Test.** `ResumedClientPropertyTest`. `ResumedClientTest.stateEventThatTheUserReadsOnlyAsStateGetsItsRedaction`.

**Cost.** A page reads each hidden redaction.
