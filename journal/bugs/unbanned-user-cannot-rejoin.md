# An unbanned user cannot rejoin

Found by independent testing of merges. A join that first named a departed server got 403 "banned" on every retry, although a member was named too.

The departed server's "caught up" ended the search, and the local copy ended with the ban. The search now goes on to the members.

The fix and its cost are in [invitees-of-departed-creator-never-meet.md](invitees-of-departed-creator-never-meet.md). Test: `DepartedServerTest.membersDecideAJoinThatADepartedServerServes`.
