# A new server with only bundles answered 503 for every denial

Found by independent testing of the recovery fixes. It also kept erased files.

**Cause.** An empty disk waits for a list from a seed. A bundle counted only if it repeated a loss ID, and a new server has none.

**Fix.** Without a loss, any complete bundle ends that wait. So do 7 days of running time.

**Test.** `BundleRecoveryTest.bundleEndsTheWaitOfANewServerForItsSeed`.

**Cost.** None.
