# An automatic repair is a witness (open)

Found by independent testing of the witness rule. In a heal in steps, a server repaired a lost demotion before a new moderator's changes arrived. The repair witnessed the loss of that moderator's promotion, so the changes were canceled although no user had acted.

**Cause.** The replay does not tell a repair from a user's event.

**Not fixed.** No fix was built. The replay reads stored summaries of events, which lack the marker, so an exemption needs a new stored field. A server that also restored its user's lost promotions would need no new rule.

**Test.** `RankedMergeTest.repairAfterAPartialHealCancelsNoChangeUnderALostPromotion`, expected to fail.
