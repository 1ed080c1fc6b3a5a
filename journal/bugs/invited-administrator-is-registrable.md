# A stranger could register an invited administrator's user ID

Found by independent testing of the clients. After a wipe, anyone could register a user who had level 100 and a pending invite, join the private room, and ban its members.

**Cause.** An exception for the invitees of direct chats applied to every room and level. No test had both an invite and a level.

**Fix.** A raised level always reserves the user ID, as the documents say. A narrower exception would still hand a private chat to a stranger.

**Test.** `RegistrationTest.aPowerLevelReservesTheNameOfAnInvitedUser`.

**Cost.** If a room that the server stores gives a level to an invited user who has no account yet, only the operator can create that account.

**Replaced test.** `test_inviter_learns_of_mistyped_and_unregistered_users` in `interop/` registered the invited creator of a stored room, which is this bug. It keeps all its assertions with an
invitee who has no level, and `test_only_the_operator_creates_an_invitee_who_has_a_level` has the former case.
