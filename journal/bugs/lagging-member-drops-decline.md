# A decline is dropped if the first member lacks the invite

Found by independent testing of the core. The members listed the user as invited for good, and the user had no invite left to decline.

**Cause.** In a private room, the refusal of [lagging-member-forbids-invited-join.md](lagging-member-forbids-invited-join.md). In a public one, a history without the invite counted as complete.

**Fix.** The fetch knows the invite's ID. Without that event it fails as unreachable until the inviter's server has answered, so `DeclinedInvites` retries. The record also stays while a followed room lacks the invite.

**Tests.** `LaggingMemberTest`: `declineCanBeRetried`, `declineEndsIfTheInvitersServerHasLostTheInvite`; `PendingInviteTest.declineWaitsForAnInviteThatAFollowedRoomLacks`.

**Cost.** A decline of an invite that only a dead server holds is retried without end, at least 10 s apart.
