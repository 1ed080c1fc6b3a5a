# A gap stayed on a collapsed link while a wide one was idle

- **Found by** fault scenarios on real servers. The simulator shows it: four seeds took 29, 32, 51 and 65 s, for a floor of 6.4 s.
- **Cause.** A fetch had overtaken a tree edge, which was therefore paused. The fetch's link then fell to 30 kbit/s, and the edge's rose to 5 Mbit/s.
  A pause lasted while any stream reported the gap, however slowly that arrived, and `RoomFetcher` took no peer with a stream as a candidate.
- **Fix.** A paused stream from another site does not keep its peer from being a candidate. The usual timeouts count from the pause, and a fetch replaces the stream.
  The same seeds take 29, 32, 41 and 37 s.
- **What failed.** Letting `RoomFetcher.isLinkUnused` add links to metered peers: the slowest seed then took 69 s.
- **Test.** `LiveSubscriptionTest.pausedParentResumesIfTheOtherSourceBecomesSlow`, which takes 23 s, and timed out at 60 s before.
- **Cost.** A paused edge can cause the needless fetches that any other peer can, with the same backoff.
- **Still open.** While a slow link is reported, the wide one stays idle for 15 to 20 s. `LateHealTest.gapLeavesACollapsedLinkOfAMeteredSite` expects 23 s in all.
