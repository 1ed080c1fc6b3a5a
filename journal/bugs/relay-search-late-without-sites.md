# The search for a relay is late without site labels, or with many

**Found by** an independent review of recent fixes. Of 15 relays one returned. Two metered servers behind NAT met there after 117 s without labels, 106 s with 15 sites, and 21 s with two.

**Cause.** `HomeRelays` probes one server of each other site first. Unlabeled servers are one site, and each site is due once in 25 s times the number of sites.

**Open; no fix was attempted.** More probes exceed the idle traffic of a metered server.

**Tests.** `RelaySearchTest.campsMeetAtTheOnlyServerThatReturns` (one site) and `campsMeetAtTheOnlyOneOfManySitesThatReturns`, both expected to fail.
