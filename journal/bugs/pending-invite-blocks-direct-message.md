# An unanswered invite blocked "Message a person" in a split

- **Found by:** independent testing of the clients.
- **Symptom:** The page reported an unreachable server, and opened no chat.
- **Cause:** `joinDirectRoom` threw the failure of the join.
- **Fix:** After a failed join the page creates a room. The invite stays listed.
- **Test:** "across a split, an unanswered invite does not block a direct message" in `web/test/client/direct-rooms.js`.
- **Cost:** The two users can have two chats after the heal. The chat opens only when the join has failed.
