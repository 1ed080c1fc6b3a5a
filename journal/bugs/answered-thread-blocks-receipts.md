# After an answer in a thread from an app, the web page sent no receipts

- **Found by** the tester of the [previous fix](thread-replies-marked-read-unseen.md), on real servers with Chromium. That fix caused it.
- **How it showed.** A user answered a reply from an app, and read 40 later messages with a receipt for `main`. The count was 0. The page then sent no receipt for a new message on its screen, and pointed at the answered reply.
- **Cause.** `/unread` and the late badge took each reply without a listed receipt for its thread as unread. The counts also consider own replies, archived receipts and push rules.
- **Fix.** `UnreadScanner.isUnreadReply` applies those three rules. The page's next receipt has a gap for the replies that `/unread` has omitted without a receipt, so they get no "Read by". Replies of ignored users need no rule: neither the counts nor the page apply the ignore list.
- **Test.** `StatusTest.ownReplyMarksTheEarlierRepliesOfItsThreadAsRead`, `unreadRangeOmitsAReplyThatAnArchivedReceiptCovers` and `unreadRangeStartsOnlyAtAReplyThatTheCountsInclude`; `RemoteReceiptTest.replyThatOnlyAnOwnReplyHasMarkedAsReadHasNoReader`.
- **Cost.** A search that finds a reply examines up to 4,096 more events for own replies. A gap is one range, so messages between two omitted replies lose their "Read by", also without "Mark read".
- **Remaining.** The page still waits for a reply whose answer is over 4,096 events old, and, with custom push rules, for one that follows 256 replies that do not notify. "Mark read" ends that.
