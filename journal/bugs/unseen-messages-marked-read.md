# Unseen messages are marked as read

Found by independent testing of the web client. A message that was queued offline marked as read the 3,000 that had arrived meanwhile. So did 20 removed messages ahead of 1,000 unread ones.

The server counts everything before a user's message as read. The page's messages now have `org.dunmore.weft.keeps_unread`, which turns that off, and the page sends a receipt for what it had when the user
wrote. Every message has the property: setting it only on a retry would change the body, by which a restored server recognizes a transaction.
In the second case the first page of unread messages was empty after filtering, which the page took for "the first was seen". It now reads on until it has 20.

Tests: "a queued message leaves unread …" and "removed messages do not hide …" in `web/test/client/timeline.js`; `UnreadCountTest`. Cost: 37 bytes a message before compression, and a flag bit in the message index.
A release that does not know the bit counts such a message as unread for its sender until the next receipt. Erasing such a message removes the property, so it then marks the earlier ones as read.
