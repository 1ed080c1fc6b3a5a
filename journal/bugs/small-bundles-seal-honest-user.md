# Small bundles of lost events got an honest user a final seal

Left by the fix for [returned events](returned-events-seal-honest-user.md). A muted user's server exported six bundles and was restored. The moderator's server imported one each minute, wrote a seal with `"final": true`, and hid the last messages.

**Cause.** Each import after a settlement counted as a contradiction, although the origin had done nothing.

**Fix.** Only events that the origin delivers itself count toward a final seal, by the record of [short-connections-avoid-seal.md](short-connections-avoid-seal.md). Others cause a provisional seal, and their count restarts at its lift.
That alone failed when a third server imported the bundles and the origin passed its own events on. So `Heads` now says whether its sender has got lost events back, and its deliveries then do not count either.

**Tests.** `HonestSealFaultTest.successiveBundlesOfLostEventsVoidNothing`, and `AutoSealTest.contradictionsThatOthersDeliverCauseOnlyAProvisionalSeal`.

**Cost.** An optional trailing field in `Heads`. An origin on d310361 does not send it, and can still get a final seal by passing its lost events on. An attacker that sets it, or delivers only through others, gets a provisional seal, and can reveal its messages by stopping, like one that invents a head (`ClaimedRecoveryTest`, expected to fail: the claim cannot be verified). Bundles that follow the fourth within 30 s are void until the lift.
