# Removing a queued message marked earlier messages as read

- **Found by:** independent testing of the clients.
- **Symptom:** After the erasure of an own message with `org.dunmore.weft.keeps_unread`, 60 unseen messages counted as read.
- **Cause:** The flag was read from the content, which erasure removes.
- **Fix:** Erasure stores the thread and the flag of every local message, now also for the main timeline. An erased message without that record, such as one that returns erased after a restore, marks nothing as read. Ignoring all redacted messages was rejected, because a removal would then make read messages unread.
- **Test:** `UnreadCountTest.erasureOfAnOwnMessageMarksNothingAsReadOrUnread`.
- **Cost:** One small record for each erased local message, which earlier releases read correctly. A message that they erased [keeps its effect](upgrade-makes-messages-unread.md).
