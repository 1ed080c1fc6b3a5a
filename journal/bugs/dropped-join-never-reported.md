# A connected server is never told that resolution dropped its join

Found by independent testing of the core. After a partial heal, a concurrent join rule dropped a silent user's join. The user's server stayed connected, regarded itself as joined, and received nothing.

**Cause.** Such a removal is found from the removed server's announced tips. That server had omitted its announcement, because the peer had announced the same tips.

**Fix.** An announcement is omitted only if the room's state is that of the last one. The [digests](../../docs/internals/dissemination.md#silent-rooms) reveal this difference too,
since only one end counts the room as shared.

**Test.** `LostAnnouncementTest.serverLearnsThatResolutionDroppedItsJoin`.

**Cost.** At most one more announcement on each link after a change of state. A joiner of d310361 still omits it, and learns of its removal at its next connection or event.
