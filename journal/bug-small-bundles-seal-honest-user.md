# Small bundles of lost events got an honest user a final seal

Left by the fix for [returned events](bug-returned-events-seal-honest-user.md). A muted user's server exported six bundles and was restored. The moderator's server imported one each minute, wrote a seal with `"final": true`, and hid the last messages.

**Cause.** Each import after a settlement counted as a contradiction, although the origin had done nothing.

**Fix.** Only events that the origin delivers itself count toward a final seal, by the record of [bug-short-connections-avoid-seal.md](bug-short-connections-avoid-seal.md). Others cause a provisional seal, and their count restarts at its lift.

**Tests.** `HonestSealFaultTest.successiveBundlesOfLostEventsVoidNothing`, and `AutoSealTest.contradictionsThatOthersDeliverCauseOnlyAProvisionalSeal`.

**Cost.** An attacker that delivers only through others gets a provisional seal, and can reveal its messages by stopping. Bundles that follow the fourth within 30 s are void until the lift.
