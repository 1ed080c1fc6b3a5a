# A ban that a promotion of its target canceled returned later

Found by independent testing of the witness rule. A moderator under a lost promotion banned a user whom the creator concurrently promoted. When the moderator later exceeded that user, the server repeated the ban.

**Cause.** A revocation did not lapse if its sender's promotion had lost its key, even if the former level lacked the right too.

**Fix.** The exemption also needs the former level to have the right in the merged state, against its thresholds and the target's level. That covers bans, kicks, seals and demotions.

**Cost.** None.

**Test.** `RankedMergeTest.banUnderALostPromotionLapsesIfItsTargetWasPromoted`.
