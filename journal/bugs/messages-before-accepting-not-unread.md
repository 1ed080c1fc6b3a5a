# Messages from before an invite was accepted were not unread

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** They had no count and no "Read by". After two crossed chats, one first message was in a room that the list hid.
- **Cause.** Unread messages started at the join.
- **Fix.** They start at the invite that the join accepts (`Memberships.findUnreadStartPosition`), for the count, the first unread message and the readers.
- **Test.** `read-state.test.js`: "messages from before an invite is accepted…".
- **Cost.** None.
