# A canceled invite stayed listed if its sender's server had left

Found by independent testing of the ranked replay; version 12 did not have it. One side invites a user and withdraws that. On the other a member invites the same user, and leaves. The invitee kept an invite whose join got 403.

**Cause.** The replay cancels an invite that is concurrent with a removal of its target. The departed inviter's server never sees that, and the removal's server withdrew only the invites that it replaced.

**Fix.** A server that imports an invite which has already lost keeps an outbox entry for it, if it wrote the current member event of either user or the power levels (`CanceledInvites`).
It withdraws the invite once the inviter's server has left. An earlier withdrawal would be unknown to that server, which could then not renew the invite if a later merge restores it.

**Test.** `CanceledInviteTest.inviteOfADepartedSenderIsWithdrawn`.

**Cost.** A look-up in the current state for each imported invite, and one outbox entry for each canceled one.
