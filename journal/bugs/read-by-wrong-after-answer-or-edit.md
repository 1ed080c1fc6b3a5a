# "Read by" was missing after an answer, and stayed after an edit

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** Messages that were read after an answer never counted as read. The new text of an edited message did, unseen.
- **Cause.** Sending marked the room as read with a private receipt. The label belonged to the original event, and an edit caused no receipt because it raises no count.
- **Fix.** Sending marks nothing. The label is that of the latest edit, and the page sends a receipt for an edit that it has shown.
- **Test.** `read-state.test.js`: "messages that are read after an answer…" and "an edit of a message that was read…".
- **Cost.** Two requests when a room without unread messages is first opened.
