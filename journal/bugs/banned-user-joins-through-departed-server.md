# A banned user joins through a departed server

Found by independent testing of merges. A user whose inviter had left was banned, named the inviter's server in a join, read the private history and posted.

That server judged by its state before the ban. It now sends no event, and refers to the members.

The fix and its cost are in [invitees-of-departed-creator-never-meet.md](invitees-of-departed-creator-never-meet.md). Test: `DepartedServerTest.bannedUserGetsNothingFromADepartedServer`.
