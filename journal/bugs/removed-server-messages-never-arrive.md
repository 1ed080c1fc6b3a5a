# A removed server's messages never arrive

Found by independent testing of merges. A server was kicked during a split, and the only member that it knew left. Its confirmed messages reached that former member and went no further.

The former member's receipt ended the delivery, but it offered only its own events. It now offers its tips to the members that it knows.

The fix and its cost are in [invitees-of-departed-creator-never-meet.md](invitees-of-departed-creator-never-meet.md). Test: `DepartedServerTest.departedServerPassesOnARemovedServersMessages`.
