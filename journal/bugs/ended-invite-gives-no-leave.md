# An invite that ended between two syncs gave no leave

- **Found by** a comparison with the Matrix specification.
- **How it showed.** A device that knew the invite only from a push never learned of its rejection or withdrawal.
- **Cause.** Only the invites that a sync token lists were closed.
- **Fix.** A room is also closed if a new leave or ban replaces an invite or a knock. A server that does not hold the room keeps no position for an ended invite, so it still sends nothing.
- **Test.** `SpecConformanceTest.inviteAndRejectionBetweenTwoSyncsGiveALeave`, `withdrawnInviteOfAFormerMemberGivesOneLeave` and `banOfAStrangerGivesNoLeave`.
- **Cost.** None.
