# The decline of a large room removed the user after a later join

Found by an independent review of the fix for [large declines](declined-invite-stays-in-large-room.md). A user declined, was invited again on the other side of a split, and joined. The heal removed the user.

**Cause.** The inviter's server writes the decline as a kick. The invitee's server did not hold it, so the join was concurrent with it and lost.

**Fix.** The invitee's server stores its request before it lets the inviter's server write the kick. It refuses the user's next join with 502 until it holds the event that ended the invite.
A first query changes nothing, so an inviter's server that was never reached delays no join.

**Open.** The kick still cancels a concurrent invite, which must be repeated. After 7 days the join stops waiting, and a kick that arrives later cancels it.
Accepting the join in the split would need a rule that ranks this kick below other kicks, which version 12 lacks. That was rejected by reasoning and not built.

**Test.** `LargeRoomDeclineTest.joinWaitsForTheWithdrawal`. `withdrawalKeepsAConcurrentInvite` is expected to fail.

**Cost.** One table, one more query for each such decline, and a join that waits for the heal.
