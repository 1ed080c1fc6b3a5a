# A gap stays on a collapsed link while a wide one is idle (open)

- **Found by** fault scenarios on real servers. The simulator shows it: four seeds took 31, 41, 43 and 79 s, for a floor of 6.4 s.
- **Cause.** In the slowest seed, a fetch had overtaken a tree edge, which was therefore paused. The fetch's link then fell to 30 kbit/s, and the edge's rose to 5 Mbit/s.
  A pause lasts while any stream reports the gap, however slowly that arrives, and `RoomFetcher` takes no link with a stream as a candidate. The wide link was idle for 40 s.
- **What failed.** Letting `RoomFetcher.isLinkUnused` add links to metered peers: that seed then took 69 s.
- **Not tried.** Ending a pause when the gap needs over 30 s more and the edge's link shows no queue. It could add copies on thin links, so it needs a sweep of camps.
- **Test.** `LateHealTest.gapLeavesACollapsedLinkOfAMeteredSite`.
