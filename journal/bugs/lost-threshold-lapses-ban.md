# A ban lapses although its sender's promotion only lost its key (open)

Found by independent testing of the core, on three honest servers. In a split, an administrator lowers the threshold for the power levels, a moderator promotes a user, and that user bans another. After a partial and a full heal the creator repeats the promotion, but the ban does not return.

- **Cause.** A regression of [the fix for revived bans](canceled-promotion-revives-ban.md). `Promotions.hasCanceledPromotion` takes a lowered threshold that lost its key for a raised one. The checker has the same rule.
- **Not undone.** The earlier bug writes a canceled ban at any later time, and needs no partial heal.
- **Not tried.** Searching the lineage for an event that raised the threshold.
- **Test.** None.
