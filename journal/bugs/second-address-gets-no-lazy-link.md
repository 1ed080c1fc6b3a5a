# A server whose first address is unreachable gets no lazy link

Found by independent testing of heals. Two servers each listed a dead address first. They never connected, so a parent that stopped relaying cut them off from each other.

**Cause.** A dial chose its address by the count of failures. An optional retry is only a probe, and its answer reset that count, so each handshake went to the dead address.
Simulated servers had only working addresses.

**Fix.** A peer keeps the index of the address that last answered, and each failure advances it. There is no cost.

**Test.** `IdleDirectoryTest.optionalDialsReachASecondAddress`.
