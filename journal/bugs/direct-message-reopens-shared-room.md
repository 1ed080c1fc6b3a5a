# "Message a person" opened a room of three after one lost response

- **Found by:** independent testing of the clients.
- **Symptom:** The response of `/createRoom` was lost, and a third person joined that room later. The next "Message a person" opened it, and the third person read a private text.
- **Cause:** The page kept the transaction ID until a response arrived, and did not check the room that a retry returned. "Create a room" had the same fault.
- **Fix:** `requestRoomCreation` checks the room of a retry, and creates another if a direct room is no longer private to the two, or a named room has a message or another member event.
- **Test:** The two "a lost response" tests in `web/test/client/direct-rooms.js`.
- **Cost:** One request in a retry.
