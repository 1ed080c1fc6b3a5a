# A path that had become thin still counted as a LAN

- **Found by** a simulator test of a restored server.
- **How it showed.** A proof that a room was incomplete waited for 6 s behind that room's gap, on 256 kbit/s and 50 ms.
- **Cause.** A handshake of 20 to 80 ms ends a LAN only after an outage, and only a failure counted as one. The restored server reconnected before its peer's silent connection had timed out, so the peer wrote the gap into the socket without grants.
- **Fix.** A handshake that arrives while the old connection is late follows an outage too.
- **Test.** `UncomparedServerTest.unusedSendPermitDoesNotKeepARoomFromWaitingAfterALanBecomesThin`.
- **Cost.** None. A route that changes without any silence is still noticed only after three pings.
