# The decline of a large room leaves a copy that no erasure reaches

**Found by** an independent review of the fix for [declined invites](declined-invite-keeps-erased-text.md). The invitee's server kept the first 6,845 of 20,000 events, and still exported a text that was redacted later.

**Cause.** The fetch for a decline stops above 5,000 events and keeps what it has stored. The inviter's server then [withdraws the invite](declined-invite-stays-in-large-room.md).
The invitee's server has no chain in the room, and a withdrawal is no membership change, so it gets no notices.

**Open; no fix was attempted.** Notices after every withdrawal would go to any name that a user invites. A fix needs a withdrawal that records the fetch and notices for servers without a chain, or the deletion of the partial copy.

**Test.** `FormerMemberErasureTest.serverWhoseUserDeclinedALargeRoomGetsANotice`, expected to fail.
