# A join got 502 without end for an invite that a restore had lost

Found by independent testing of the clients. The inviter's server was restored after it had delivered the invite. In a followed room every join got 502, and otherwise 403, and the invite stayed listed.

**Cause.** The invitee's server assumed that the room would receive every delivered invite, and the restored server knew of nothing to withdraw.

**Fix.** After a failed join, or a decline that waits for the event, the invitee's server sends the query `invite`. If the inviter's server lacks the event and awaits no recovery, the invite ends, and the next join gets 403.

**Test.** `LostInviteTest`.

**Cost.** One query type. The invite stays listed until the user answers it, and the first join can still get 502. So do later ones while the inviter's server awaits an absent server, or runs an earlier release.
