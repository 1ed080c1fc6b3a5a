# A path whose round trip has grown never connects

Found by independent testing of heals. After an outage, a round trip of 3.6 s gave no connection, and a metered server needed two minutes at 1.2 s.

**Cause.** Dial timeouts followed the last measured round trip, up to 3.5 s, and only a dial that was answered in time measured a new one.

**Fix.** Some dials stay open for up to 30 s after they have counted as failed (`DialExtensions`), so the ordinary retries keep their timing. One late answer extends the dials of all peers.
A metered server behind NAT also pings its other silent connections after a failure; it used to find one dead connection in 30 s.

**Test.** `SlowPathTest`.

**Cost.** Up to 50 bytes a second of repeated SYNs in a split. A metered server pays for them from its budget, and so makes about a third fewer other retries.
