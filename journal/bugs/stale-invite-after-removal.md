# An ended invite returns when the user is removed

Found by independent testing of merges, and after a restore by the record check. A banned user's `/sync` listed an invite that had lost to their join, or that a backup still held.

**Cause.** The inbox hid an invite only while the server followed the room. The inviter withdrew nothing once the user was joined.

**Fix.** The inbox also hides an invite that its copy of the room has ended or replaced. The inviter withdraws an invite that the join does not descend from.

**Tests.** `InviteResolutionTest.inviteThatLostToAJoinDoesNotReturnAfterABan`, `acceptedInviteDoesNotReturnAfterARemoval`. **Cost.** One withdrawal for each invite that is concurrent with a join.
