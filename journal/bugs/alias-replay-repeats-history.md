# One invite after a wipe made a bridge get a room's history again

- **Found by** the tester of clients, in [an earlier fix](invite-moves-bridge-past-lost-alias.md).
- **How it showed.** A wiped server reached a member before its replica, and delivered an invite. When the alias returned, all 50 acknowledged messages were sent again.
- **Cause.** The replay ignored the acknowledged tips. It could not use them, because the invite had become one, and its past held the undelivered events.
- **Fix.** No tip is added while a replay is pending, and the replay skips the past of the tips.
- **Test.** `ApplicationServiceTest.inviteBeforeTheReturnOfAnAliasRepeatsNoAcknowledgedEvent`.
- **Cost.** A second loss before the replay repeats what the service got since the first.
