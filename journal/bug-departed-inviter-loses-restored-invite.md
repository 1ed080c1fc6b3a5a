# A restored invite is not delivered if its sender has left (open)

Left by the fix for [a canceled kick](bug-canceled-kick-loses-invite.md). After the merge the room lists the user as invited, and the user has no invite.

**Cause.** The renewal is a new event in the inviter's name, which a user who has left cannot write. No fix was tried. Invite again.

**Test.** `InviteResolutionTest.inviteOfADepartedSenderReturnsWhenItsWithdrawalIsCanceled`, expected to fail.
