# The backlog of a kicked server stalls behind a proxy

Found by independent testing of earlier suspicions. At 32 kbit/s through a TCP proxy, none of 400 messages arrived in 150 s.

**Cause.** The proxy hid the round trip, so a trial timed out before one whole chunk had arrived. Each further trial waited behind the data of the last, after four times the backoff.

**Fix.** Arriving bytes keep a trial open, and a backoff ends after 30 s without another source. Keeping every such trial open failed: a lagging relay then took more copies
(`ContactTest.laggingRelayDoesNotFetchACopyFromEachNeighbor`). So the old timeout still applies while another source delivers the gap, and on a WAN between sites, whose period includes the queue.

**Test.** `SlowPeerTest.backlogOfAKickedServerCrossesASlowLinkWithAShortRoundTrip`.

**Cost.** A source of false announcements is tried every 30 s, not every 300 s.
