# A delayed receipt marked a heal's messages as read

- **Found by:** independent testing of the clients.
- **Symptom:** The page repeated a receipt after an outage that spanned a heal, and 40 unseen messages lost their badge.
- **Cause:** A receipt covers what precedes its event in the history order when it arrives. The page assumed that it covers earlier arrivals only.
- **Fix:** The page sends `org.dunmore.weft.arrival_order`, with which a receipt covers only the log up to its event. Receipts of other clients keep the documented rule, because they name the last event on the screen, not the last arrival.
- **Test:** "a receipt that arrives after a heal" in `web/test/client/timeline.js`.
- **Cost:** A new optional request property.
