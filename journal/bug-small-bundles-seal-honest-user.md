# Small bundles of lost events get an honest user a final seal (open)

Left by the fix for [returned events](bug-returned-events-seal-honest-user.md). A muted user's server exported six bundles and was restored. The moderator's server imported one each minute, wrote a seal with `"final": true`, and hid the last messages.

**Cause.** Each import after a settlement counts as a contradiction, and `EvasionEvidence` allows one for each other server and none for bundles. No fix was tried. Lift the seal by hand.

**Test.** `HonestSealFaultTest.successiveBundlesOfLostEventsVoidNothing`, expected to fail.
