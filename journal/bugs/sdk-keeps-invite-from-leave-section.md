# matrix-js-sdk kept an invite that it got in a leave section

- **Found by:** independent testing of the clients.
- **Symptom:** After a kick and an invite in one response, the end of that invite was never reported.
- **Cause:** The `leave` section ended with the invite, which the token did not record.
- **Fix:** The section ends with the departure. The next response has the invite in its own section, if it is still pending.
- **Test:** `EndedMembershipTest.leaveSectionEndsWithTheDepartureAndTheNextResponseHasTheInvite`.
- **Cost:** None.
