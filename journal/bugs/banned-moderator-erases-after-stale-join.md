# A banned moderator erases after a stale join

Found by independent testing of merges. A demoted and banned moderator joined by room ID, had the old level again, and erased five messages.

A member refused the join, but the search went on to a departed server, whose "caught up" ended it. Such a server now serves no join, and its answer no longer counts.

The fix and its cost are in [invitees-of-departed-creator-never-meet.md](invitees-of-departed-creator-never-meet.md). Test: `DepartedServerTest.membersDecideAJoinThatADepartedServerServes`.
