# A join that needed an erasure code looked like a network fault

Found by independent testing of the operator's tools. The event was named only as the evidence of a running suspension, which after a first refusal lasts 1 s, and the join answered that no server was reachable.

The status now lists each [remembered refusal](accepted-code-waits-for-backoff.md) until the event arrives, its code is accepted or an hour passes. The join's error names the event and the command.
Test: `EraseCommandTest.anOperatorErasesTheRedactedEventOfADeadOrigin`. Cost: none.
