# Another user's join hid an invite

Found by an independent review of the fixes. A user joined through a member that lacked a second local user's invite. That invite left `/sync`, and its join got 403.

## Cause

`InviteInbox` hid every delivered invite of a followed room, and the local state alone decided a join.

## Fix

An invite that the room lacks stays listed, unless the user is joined, invited, knocking or banned there. A refused join then gets 502.

## Test

`LaggingMemberTest.anotherUsersJoinHidesNoInviteThatTheRoomLacks` and `PendingInviteTest.joinCanBeRetriedWhileAFollowedRoomLacksTheInvite`.

## Cost

An invite whose event never arrives stays listed until it is declined or withdrawn, as in any other room.
