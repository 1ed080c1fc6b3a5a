# The repair of a lifted demotion canceled the moderator's later bans and redactions

**Found by** independent testing of recent fixes, in a three-way split that healed in two steps.

**Cause.** The repair is concurrent with the acts of a moderator who was promoted again on the third side. `RightRevocations` took it for a new demotion, so the
redaction was suppressed, and the ban that the replay canceled was not due a repair.

**Fix.** A repair does not count against an event whose state before has the repeated revocation in its lineage. The redaction holds, and the moderator's server
repeats the ban once the promotion is restored. The checker has the same rule. The replay is unchanged.

**Test.** `SupersededRepairTest`. `RevocationRepairPropertyTest` excused every revocation that was concurrent with any repair, and its uniform steps rarely reached the case.

**Cost.** The ban is absent between the heal and its repair. The moderator's other state changes, such as a topic, stay canceled. An earlier release does not know
the rule, and may show the redacted text.
