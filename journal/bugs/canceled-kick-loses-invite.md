# An invite stays withdrawn after a merge cancels the kick

Found by independent testing of merges. A moderator withdrew an invite during a split and was demoted on the other side. The room listed the user as invited, and the user had no invite.

**Cause.** Invites were copied when they were written or ended, and never compared with the resolved state. The invitee's server drops a withdrawn event ID for good.

**Fix.** The inviter's server records that an invite may have been withdrawn, by itself or by the origin of a stored kick or ban, and keeps that entry. If the invite is current again, `InviteRenewal` writes a new one.
A message that reinstates the old ID was rejected: the receiver cannot order it against a withdrawal from another server, and d310361 would ignore it.

**Tests.** `InviteResolutionTest`, and `InvitePropertyTest` for random splits. No earlier random test compared an inbox with the state.

**Cost.** One more event in the inviter's name, without the reason of the first. It outlasts a later merge that restores the kick. An outbox entry remains for each kicked or banned invitee (data format 6).
An inviter who has left or lost the right to invite cannot renew, and `/status` then reports `dropped`. Invites that d310361 had already withdrawn are not renewed.
