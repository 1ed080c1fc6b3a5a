# The web client's withdrawal of an invite kicked a member

- **Found by:** independent testing of the clients, by reading.
- **Symptom:** If the invitee joined while the dialog was open, its button removed them from the room.
- **Cause:** A withdrawal and a kick are one request, and the page checked the membership only when it opened the dialog.
- **Fix:** The page checks again at the confirmation, and says that the person is already in the room. A join that the page has not yet received is still ended, because `/kick` takes no condition.
- **Test:** "the withdrawal of an invite kicks no user who has joined while its dialog is open", in `web/test/client/membership.js`.
- **Cost:** None.
