# A declined invite to a large room stays `invite` (open)

Found by the tester of leads. After a decline of an invite to a room of 20,000 messages, the members still see the user as invited.

**Cause.** The leave must cite the invite, and a server stores an event only with its whole past. It fetches at most 5,000 events for a decline.

**Considered, and not built.** Without the limit, any server could make another download and store a history of any size by an invite that the user refuses, which breaks P7.
A message that asks the inviter's server for a kick works only if the inviter may kick, and would record a revocation that nobody ordered.
A fix needs an event that a server can sign without holding its past, which is a new event format.

**Test.** `InviteResolutionTest.inviteToALargeRoomCanBeDeclined`, expected to fail.
