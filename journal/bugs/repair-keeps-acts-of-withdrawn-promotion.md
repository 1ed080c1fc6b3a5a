# A repair kept the promotions and redactions of a banned admin's accomplice

**Found by** independent testing of the core, in a three-way split whose side with the ban healed last. The last release did not have it.

**Cause.** The repair copied the levels under another sender, so the replay no longer canceled them. The withdrawal covered only grants whose own sender was revoked, and
the redaction rule read the copied levels in the lineage.

**Fix.** `Promotions` follows the chain of promotions that gave a sender the level. A grant is withdrawn, or not restored, if an event of its chain is canceled, and a
redaction then takes no effect. The checker has the same rule.

**Rejected.** Suppressing such a redaction without a repair in the lineage: that changes the view of rooms that the last release wrote.

**Test.** `RepairedGrantTest`, and `RevocationRepairPropertyTest`, which had no redactions and checked only direct grants.

**Cost.** Each evaluation of a moderator's redaction follows the pointers of the levels' lineage once. A chain ends at a repair that restored a promotion, so the acts under that stay.
