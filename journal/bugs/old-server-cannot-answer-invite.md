# A server of the previous release could not answer an invite to a new room

Found by independent testing of the ranked replay. The first direct chat between two servers that had not connected got the new room version. The join got 403 until the upgrade, and a decline was lost for good.

**Cause.** The creating server knew a peer's release only from a `Hello` since its start, and a decline needs the room's history.

**Fix.** `/createRoom` and `/invite` first connect to an invitee's server whose release is unknown (`InviteeServers`). A new room then gets version 12, and an invite to a ranked room is refused with the cause.
A direct chat whose invitee's server is unreachable gets version 12 too.

**Rejected.** The previous release refuses a descriptor with a further field, so the directory cannot carry the release.

**Open.** An invite to a ranked room that is written while the earlier server is unreachable cannot be declined before its upgrade: that release drops a decline at any refusal.
The inviter sees `outdated_server`.

**Tests.** `InviteeReleaseTest`. A [signed decline](../invites.md) needs no support for the version: `RoomVersionTest.declineNeedsNoSupportForTheRoomVersion`.

**Cost.** A first invite to a server waits for a handshake, at most 2 s. A direct chat that starts in a split before any contact has version 12, also between upgraded servers.
