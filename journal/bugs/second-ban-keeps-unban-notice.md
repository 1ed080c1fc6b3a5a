# The web page showed a lifted ban to a user who was banned again

- **Found by:** independent testing of the clients.
- **Symptom:** After a ban of a user who was not joined, an open page kept the notice of the earlier unban or kick until a reload.
- **Cause:** An incremental `/sync` reports no change between `leave` and `ban`, and the page asked `/ban` only while it showed a ban.
- **Fix:** The page asks in every former room that is open. On a new ban it reads the event from an initial sync of that room. A server without a member of the room does not receive that ban, so its users keep the earlier notice.
- **Test:** "an open page shows a ban that follows ban and unban", in `web/test/client/membership.js`.
- **Cost:** One request in 10 s while such a room is open.
