# The room search never asked a server again that one search had missed

- **Found by:** independent testing of the clients.
- **Symptom:** After the heal, every search said "No answer" and omitted that server's rooms.
- **Cause:** The page skipped servers with a stored outage, and nothing else dials a server without a shared room.
- **Fix:** The search asks those servers too, after all others. A stored outage also ends when no room and no failed dial shows it any more, so a later outage has its own start time.
- **Test:** "a search for rooms asks a server whose last contact failed" in `web/test/client/rooms.js`; `ReachabilityTest`.
- **Cost:** In a split, "No answer" appears only after the request has failed. After a restart, the outage of a server without a shared room keeps its start time only if a dial fails within 15 s.
