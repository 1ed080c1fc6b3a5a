# A second restart made a sliding sync client miss redactions and leaves

- **Found by** the device tester.
- **How it showed.** The client got `M_UNKNOWN_POS`, and the server restarted before its next request. It kept a redacted text.
- **Cause.** The refused position, which says what the client holds, was kept only in memory.
- **Fix.** `RefusedPositions` stores it until the client shows a newer one.
- **Test.** `SlidingRoomTest.redactionOutlastsARestartBetweenTheRefusalAndTheNextRequest`.
- **Cost.** A new table, with at most 32 rows for a user, and two writes for each expired connection.
