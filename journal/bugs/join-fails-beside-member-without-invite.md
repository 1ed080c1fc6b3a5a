# A member without the invite ended a slow join through the inviter

**Found by** independent testing of the join and path fixes, on real servers. At 64 kbit/s, an invited user's join got 502 after 26 s, while the inviter's server was sending a long pack. Another connected member lacked the invite.

**Cause.** After any server's *forbidden*, `JoinFetcher` gave each remaining source one short attempt.

**Fix.** A refusal does not shorten the wait while a holder of a pending invite has not answered. Otherwise it ends the wait for a named source only if the refusing server is named too and the source sends nothing.
It does end the wait if another user's waiting join names the refusing server and not the source. Without that rule, a hostile source for one user would hold up the others.

**Rejected.** Waiting for every source that sends bytes. Any connected hostile server could then hold every refused join for minutes.

**Tests.** `SlowJoinTest.joinWaitsForThePackOfTheInviterAlthoughAMemberLacksTheInvite`; `FalseDelayTest.endlessPackForARefusedUserDoesNotHoldTheJoinOfAnother`.

**Cost.** A hostile source that a join names, or any source while the inviter has not answered, can delay a refusal as long as it can [hold a join](join-times-out-behind-heal.md) that nobody refused.
