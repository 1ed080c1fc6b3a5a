# A wiped server with only bundles did not get back the rooms that it had left

Found by independent testing of the recovery fixes.

**Cause.** Only a comparison over a link detected a loss, so its bundles never asked for those rooms.

**Fix.** An import that returns events of this server records the loss too.

**Test.** `BundleRecoveryTest.wipedServerDetectsItsLossAndGetsALeftRoomBack`.

**Cost.** Such a server then defers denials and registrations, as after any known loss.
