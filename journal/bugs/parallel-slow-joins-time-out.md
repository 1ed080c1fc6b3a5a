# Parallel joins over a slow link failed while their source was sending

**Found by** independent testing of the core; a regression that [the fix for one slow join](slow-join-times-out.md) left open. Of three joins over 64 kbit/s, one got 502 "no server is reachable" after 100 s.

**Cause.** A connection carries one large pack at a time, so a room gets no byte while it waits behind other rooms. Only the room's own bytes extended its timeouts.

**Fix.** The bytes of other joins' and declines' large packs on the same connection count too, for up to 15 minutes.

**Tried.** Counting every room's packs let a hostile member hold a join with endless packs of a shared room (`HostileJoinSourceTest`). A [later fix](join-times-out-behind-heal.md) counts them unless the source is on probation.

**Test.** `SlowJoinTest.joinWaitsBehindThePacksOfOtherRooms`.

**Cost.** A hostile source that is the only candidate can hold a join for 15 more minutes by sending large packs for a second join.
