# A room vanished from the page when a heal canceled the join

- **Found by:** independent testing of the clients.
- **Symptom:** The room and its draft disappeared without a notice if the invite was withdrawn concurrently, if the user had left once before, or if the page was closed.
- **Cause:** The page recognized a canceled join only by a synthetic leave.
- **Fix:** A join also counts as canceled if the new member event arrived before it, or withdraws the invite. A cached joined room that the initial sync omits stays listed with a notice. A fallback to an older invite still shows that invite, and the draft returns with the join.
- **Test:** "a canceled join is reported" in `web/test/client/membership.js`.
- **Cost:** A room that the user left and forgot on another device, while the page was closed, also stays until it is dismissed.
