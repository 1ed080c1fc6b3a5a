# A kick whose dialog opened before a split was noticed undid a promotion

**Found by** an independent review of recent fixes. The page showed the split before the user confirmed, but the kick still demoted its target, which replaced the other side's power levels.

**Cause.** The dialog kept the action and the warning that were chosen when its button was rendered.

**Fix.** The dialog reads the room's status at each rendering and at the confirmation. That also covers the unban, and the warnings of promotions and demotions.

**Test.** "a kick demotes nobody if the page notices a split while its dialog is open" in `web/test/client/membership.js`.

**Open.** A kick or an unban that is confirmed before the page shows the split still edits the levels (`RankedMergeTest.promotionSurvivesAHigherUsersConcurrentDemotionOfAnotherUser`, expected to fail).

**Cost.** No request and no format change. A kick that is confirmed after the page has noticed a split leaves its target's level, so a moderator must be demoted after the heal.
