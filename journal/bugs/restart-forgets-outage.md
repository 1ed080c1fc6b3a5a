# A restart forgot the outage of a peer without a shared room

- **Found by:** an independent review of the client fixes, by reading the code.
- **Symptom:** 15 s after a start, the stored outage was deleted if the peer had not been dialed yet.
- **Cause:** Every stored outage that the present sample lacked counted as ended.
- **Fix:** An outage from before the start stays until a contact or a new failure has been observed.
- **Test:** `ReachabilityTest.storedOutageOutlastsARestartUntilAContact`.
- **Cost:** None.
