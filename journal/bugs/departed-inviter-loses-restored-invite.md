# A restored invite is not delivered if its sender has left (open)

Left by the fix for [a canceled kick](canceled-kick-loses-invite.md). After the merge the room lists the user as invited, and the user has no invite.

**Cause.** The renewal is a new event in the inviter's name, which a user who has left cannot write. Invite again.

**Rejected without a run.** Delivering the old event again gets `DROPPED`, because `WithdrawnInvites` keeps its ID. Clearing that record on delivery lets a late bundle restore an invite that was validly withdrawn,
and an order of the two needs a new wire field. A renewal in another local user's name attributes an invite to somebody who did not send it.

**Test.** `InviteResolutionTest.inviteOfADepartedSenderReturnsWhenItsWithdrawalIsCanceled`, expected to fail.
