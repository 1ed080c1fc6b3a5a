# Bundles omit the room of a departed inviter

Found by an independent review of the fix for [departed servers](invitees-of-departed-creator-never-meet.md). A user invited somebody without a link and left. The invitee saw the invite, but no bundle held the room.

**Cause.** The writer had to be an admitting server and also the inviter's server, which no server was.

**Fix.** Every admitting server writes the room for a server with an invited user, by the rule for links (`ReadRights.mayJoin`). That also excludes invites on a fork.

**Test.** `BundleInviteeTest`.

**Cost.** Until an invitee's server reports its heads, the bundles of every member hold the room's history, not only the inviter's.
