# Opening the web page marked an unseen reply in a thread as read

- **Found by** the tester of clients, on real servers with Chromium.
- **How it showed.** An app sent a receipt for `main` after a mention in a thread. The page then cleared the mention, 30 messages above the screen, and its sender saw "Read by". The page's next receipt also covered what the user had skipped by writing from an app.
- **Cause.** `/unread` and the late badge took a receipt for `main` for one that covers threads. A gap was stored only for an unthreaded private receipt, and never before a public receipt for `main`.
- **Fix.** `/unread` starts at the first [unread reply](answered-thread-blocks-receipts.md), and the badge counts such replies. A gap includes dismissed replies, and what only an own message or a private receipt for `main` has marked as read.
- **Test.** `skipped-messages.test.js`: "a thread reply stays unread…"; `RemoteReceiptTest.dismissedReplyBeforeAReceiptForTheMainTimelineHasNoReader` and `messageThatOnlyAnOwnMessageHasMarkedAsReadHasNoReader`; `StatusTest.lateReplyIsUnreadUntilAReceiptCoversItsThread`.
- **Cost.** `/unread` and a receipt of the page examine up to 2,048 events for each search. A gap is one range, so messages between two dismissed replies lose their "Read by".
- **Remaining.** A reply that precedes the receipt for `main` by over 2,048 events is not found: `StatusTest.unreadRangeHasAReplyFarBeforeAReceiptForTheMainTimeline`. Starting at the last unthreaded receipt instead would withdraw every "Read by" of a user whose app sends only threaded receipts.
