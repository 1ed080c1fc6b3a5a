# An invitee gets 404 for the room's avatar

Left by the fix for [later members](room-avatar-404-for-later-members.md). The invite in `/sync` has the avatar's URI, and its download gave 404.

**Cause.** An invite gave no right to a file.

**Fix.** An invitee whose server holds the room may read the files that its current avatar cites.

**At first open** for a server without a member. Requests, rights and the choice of sources all need the citing event and the room's members, which an invite does not carry. A fetch without them would also let any inviter make a server download a file. So the request names the invite, goes to the inviter's server only when the user asks, and is limited to 2 MiB. The manifest proves that server's right, also to a file that is already cached.

**Tests.** `MediaTest.localInviteeGetsTheAvatarBeforeJoining`, `remoteInviteeGetsTheAvatarBeforeJoining`.

**Cost.** None.
