# A blocked pair got no relay while an unrelated link flapped

- **Found by** the network tester.
- **How it showed.** A fourth server was cut off for 7 s of every 15. A message between two members that could not dial each other had not arrived after 150 s.
- **Cause.** Every recovery of any peer counted as a heal for 20 s, and relay searches waited for its end.
- **Fix.** Work waits for a heal for 20 s, or for 10 minutes while a gap arrives, and after that only while a WAN link is full. Heals under a minute apart share that time:
  a bound for each heal would have left windows of a second, too short for a search. Directory links, comparisons of rooms, device records, reports, lazy links, the replacement of a parent,
  shared demotions, the hub mark and route checks use the same rule. The remaining readers of `isHealing` only slow work down, or have their own bound.
- **Test.** `FlappingLinkTest.blockedPairGetsARelayWhileAnUnrelatedLinkFlaps`. The other readers have no test of their own.
- **Cost.** While links flap, a new heal does not postpone that work unless it fills a link.
