# A server of the previous release cannot answer an invite to a new room (open)

Found by the tester of the ranked replay. The first direct chat between two servers that have not connected gets the new room version. The join gets 403 until the upgrade, and a decline is lost for good.

**Cause.** The creating server knows a peer's release only from a `Hello` since its start, and a decline needs the room's history. No fix was tried; a dial before the choice, or the release in the descriptor, would cover most cases.

**Test.** `RoomVersionTest.earlierReleaseCanDeclineAnInviteToARankedRoom`, expected to fail.
