# A refused message was invisible if its room was not listed

- **Found by:** independent testing of the clients, by reading the code.
- **Symptom:** After a new login, an unsent message of a room that the sync omits was shown nowhere.
- **Cause:** Unsent messages outlast a login, but the cache of rooms does not.
- **Fix:** The page lists a room for every stored message and upload.
- **Test:** "a refused message is shown although the sync does not list its room" in `web/test/client/outbox.js`.
- **Cost:** None.
