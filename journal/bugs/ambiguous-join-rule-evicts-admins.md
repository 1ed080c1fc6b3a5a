# Many concurrent join rules let a moderator remove administrators

Found by independent testing of the ranked replay. A moderator wrote 17 concurrent join rules and a later `public` one, which a ban on an old fork then canceled. Every later join was canceled, whatever its user's level.

**Cause.** With over 16 heads the replacement of an auth event is ambiguous, and that canceled the event before its standing counted. The attacker chooses the number of heads, for the power levels too.

**Fix.** An ambiguous replacement is the first live event of the lineage. Only for the sender's own member event does it count as a rejection, because that lineage can omit a live ban, and the standing then applies.
Server and checker were changed by one author this time. With the limit lowered to 1 on both, they agree on 200 random graphs.

**Test.** `RankedMergeTest.manyConcurrentJoinRulesLetNoModeratorRemoveAnAdministrator`. **Cost.** A change of the rules of an unreleased room version.
