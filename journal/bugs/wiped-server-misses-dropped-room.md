# A wiped server did not get back a room in which a merge dropped its join

- **Found** in the journal's own list of limits.
- **Cause.** Room lists and read rights knew a server only by a join or the end of one in the state. A dropped join leaves neither.
- **Fix.** If a joined user wrote such a server's last event, lists name that event and the server may read its past. Its next announcement then brings what dropped the join.
- **Last events without a sender,** such as a merge event, were missed at first. They count if the server has a joined user in the state before them.
- **Test.** `UnreportedRoomTest.wipedServerRecoversARoomInWhichResolutionDroppedItsJoin`.
- **Cost.** A new read right, for the past of an event in which the server was a member.
