# The banner of an undelivered invite was missing after a reload

- **Found by:** independent testing of the clients.
- **Symptom:** In a named room with more than five other members, the banner did not return.
- **Cause:** The page took the inviter from the invitee's member event, which lazy loading omits.
- **Fix:** `undelivered_invites` has the `sender`.
- **Test:** "the banner of an undelivered invite" in `web/test/client/membership.js`.
- **Cost:** A new response property.
