# A stranger could register an invited administrator's user ID

Found by the clients tester. After a wipe, anyone could register a user who had level 100 and a pending invite, join the private room, and ban its members.

**Cause.** An exception for the invitees of direct chats applied to every room and level. No test had both an invite and a level.

**Fix.** A raised level always reserves the user ID, as the documents say. A narrower exception would still hand a private chat to a stranger.

**Test.** `RegistrationTest.aPowerLevelReservesTheNameOfAnInvitedUser`.

**Cost.** If a room that the server stores gives a level to an invited user who has no account yet, only the operator can create that account.
