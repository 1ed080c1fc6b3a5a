# A network with hostile servers heals late through one pair

Found by `./weft scenario sweep --seeds 91001-91300` at 2070d4e, as its only break of P4. In network 91161, six of 37 servers are hostile: one floods with requests, two trickle, one forges and two backdate. With one pair connecting the sides, the tips still differ after 90 s, for a floor of 6.4 s.

- **Cause.** The check, not the heal. Every site has the gap after 22 s. The two backdating servers keep adding valid events, and at the timeout the honest servers differ by at most three of 925.
  `SimulatedTraffic.awaitEqualTips` needs equal tips at one instant, which a path of several long links never gives.
- **Fix.** In a room with a running hostile member, it awaits the tips that exist at its start.
- **The other misses of the 300.** The heal target in 7, bytes in 28, delivery in a heal in 159, and delivery in a split in 77. No honest server was penalized.
- **Test.** `SimulatedRunTest.awaitEndsWhileHostileMembersKeepWriting`.
