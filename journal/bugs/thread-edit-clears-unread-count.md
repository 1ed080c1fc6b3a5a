# Editing or removing an own thread reply marked the main timeline as read

Found by independent testing of the clients. The count fell from 5 to 0.

**Cause.** An edit, and a redacted reply, counted as the user's message in the main timeline.

**Fix.** An edit marks nothing. A redacted reply keeps its thread: erasure stores the root's position for a local user's message (`ERASED_THREAD_ROOTS`). `/unread` uses the same rule.

**Test.** `UnreadCountTest.changeOfAnOwnReplyMarksNothingAsReadOrUnread`.

**Cost.** One small row for each erased reply or edit of a local user. A reply that was erased before this server had it, or by an earlier release, still counts for the main timeline.
