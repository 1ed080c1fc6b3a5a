# An invitee gets 404 for the room's avatar (open)

Left by the fix for [later members](bug-room-avatar-404-for-later-members.md). The invite in `/sync` has the avatar's URI, and its download gives 404, for local and remote invitees.

**Cause.** An invite gives no right to a file. No fix was tried.

**Tests.** `MediaTest.localInviteeGetsTheAvatarBeforeJoining` and `remoteInviteeGetsTheAvatarBeforeJoining`, expected to fail.
