# A valid kick was labeled as canceled

- **Found by:** independent testing of the clients.
- **Symptom:** A sealed user was kicked, joined again and was banned. The kick read "Canceled by a conflicting change".
- **Cause:** The page assumed that a replaced event outside its window precedes the window. The rejoin was only hidden.
- **Fix:** The page follows the lineage until an event that arrived no later than the kick, and requests the events that it lacks. If one is hidden, it shows no label.
- **Test:** "a kick is not shown as canceled" in `web/test/client/membership.js`.
- **Cost:** One request for each such event.
