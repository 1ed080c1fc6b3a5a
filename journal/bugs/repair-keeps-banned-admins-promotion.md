# A repair made a banned admin's promotion permanent

**Found by** independent testing of recent fixes, in a three-way split that healed in two steps.

**Cause.** A repair restored the promotion, or copied it with the current power levels, under another sender. A ban that arrived later canceled only the original.

**Fix.** The repair's server withdraws such a grant (a promotion, an unban or the lift of a seal) when the revocation arrives. The rules let nobody lower a user at
their own level, so a repair waits with such a promotion until every server that could revoke its sender has confirmed it.

**Rejected.** Never granting: a repair would then undo an informed unban or promotion for good. Waiting for a confirmation of every grant: an idle server gives none.

**Test.** `RepairedGrantTest`. `RevocationRepairPropertyTest` checked only that some user had made each grant, and not that it was still valid at the end.

**Cost.** A lost demotion stays lost, with a warning in the log, while the current levels hold an unconfirmed promotion to its sender's level or above.
Only state events confirm. Thresholds and demotions that a repair copies are not withdrawn.
