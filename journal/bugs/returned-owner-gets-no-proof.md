# A departed origin never signed after the room's owner had returned

**Found by** independent testing of the core, as a lead from random churn. The owner left, the origin left, and the owner rejoined and redacted the origin's text. It stayed on every server.

**Cause.** The origin trusts the top-level servers of its own last state. Only those of the current state sent requests, and the two sets were disjoint.

**Fix.** A server that was at the top level at the origin's removal sends requests too, if it may still redact. The origin's rule is unchanged: trusting users that have left would let a former owner erase texts.

**Test.** `FormerMemberErasureTest.originThatLeftWhileTheCreatorWasAbsentSigns`.

**Cost.** One more scan of the state for each departed origin and state. If no such server remains, operators must erase the event.
