# A server that closes each connection is not sealed (open)

Left by the fix for [padded messages](bug-padded-messages-avoid-seal.md). A banned user's server closed each connection just after sending a pack. In 700 simulated seconds it delivered 1,400 events, and got no seal.

**Cause.** `EvasionEvidence` counts an arrival only if its origin has an idle connection at the next poll. No fix was tried: an honest server whose events others relay has no connection either. Seal the user by hand.

**Test.** `ShortConnectionSealTest.serverThatClosesEachConnectionIsSealed`, expected to fail. The same server is sealed after 11 s if it stays connected.
