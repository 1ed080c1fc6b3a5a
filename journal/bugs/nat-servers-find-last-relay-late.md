# Metered servers behind NAT needed four minutes to find the one relay that had returned

**Found by** independent testing of the core; a case that [the fix for starved probes](metered-nat-misses-surviving-relay.md) left open. Twenty relays at headquarters were down, and the one at a depot returned after a split.

**Cause.** Only the first two candidates get urgent probes. The others shared 12 B/s in turn, whatever their site, which is one probe in about 15 s.

**Fix.** A site's servers fail together, so the first candidate of each other site goes before the other lazy probes, at an interval that leaves those about half of the share. The urgent share and the idle traffic are unchanged.

**Test.** `RelaySearchTest`.

**Cost.** While a metered server has no relay, its other lazy probes take up to twice as long.

**Open.** The idle limit of 300 bit/s permits about ten probes a minute. The only reachable relay among many sites, or among many servers of one site, is still found after more than 60 s (`campsMeetAtTheOnlyServerThatReturns`, expected to fail).
