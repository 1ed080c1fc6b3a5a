# A canceled invite stays listed if its sender's server has left (open)

Found by the tester of the ranked replay; version 12 does not have it. One side invites a user and withdraws that. On the other a member invites the same user, and leaves. The invitee keeps an invite whose join gets 403.

**Cause.** The replay cancels an invite that is concurrent with a removal of its target. The departed inviter's server never sees that, and the removal's server withdraws only the invites that it replaced. No fix was tried.

**Test.** `CanceledInviteTest.inviteOfADepartedSenderIsWithdrawn`, expected to fail.
