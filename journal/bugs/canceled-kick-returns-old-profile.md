# A user whose kick was canceled returned with an outdated profile (CLIENT-33)

- **Found by** a reading of the code; a test confirmed it.
- **How it showed.** A kicked user changed their name. After a heal had canceled the kick, the room showed the earlier name.
- **Cause.** A profile change was queued only for joined rooms.
- **Fix.** It is also stored for each room to which a merge can return the user, and waits until that is no longer possible or has happened.
- **Test.** `ReturningMembershipTest.canceledKickReturnsTheUserWithTheCurrentProfile` and `suspendedProfileUpdateResumesWithoutARestart`.
- **Cost.** One row and one entry in the heap for each room from which a user with a later profile change is removed.
