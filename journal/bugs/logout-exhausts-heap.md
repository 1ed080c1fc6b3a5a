# A logout with full inboxes exhausted the heap

- **Found by** the stress tester.
- **How it showed.** `/logout/all` for 100 devices with 12,000 unread to-device messages each stalled the server for a minute, and then ended it.
- **Cause.** One task deleted all messages, in one batch of writes.
- **Fix.** A logout deletes up to 16 messages of a device. For more, it writes one row that hides them at once, also from a new login with that device ID. A sweep deletes them in slices, and resumes after a restart.
- **Test.** `FullInboxTest.logoutHidesTheMessagesAtOnceAndDeletesThemLater`.
- **Cost.** The messages stay on disk until the sweep reaches them, which waits while the disk is full. A new kind of row in the table of inboxes.
