# An emptied room splits forever

Found by the record check. Two users rejoined an emptied room, one of them during a cut, and the histories never merged.

Any former member joined from its own copy if that was empty, and told nobody. Now only a last server does, and every other joiner offers its join to it until it arrives.

The fix and its cost are in [invitees-of-departed-creator-never-meet.md](invitees-of-departed-creator-never-meet.md). Tests: `DepartedServerTest.rejoinersOfAnEmptyRoomMeetAfterACut`, `splitHistoriesMeetAfterARestart`.
