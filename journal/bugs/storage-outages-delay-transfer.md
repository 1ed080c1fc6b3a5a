# After a dozen storage outages, a transfer waited 27 s

Found when a change of timing flipped `FullDiskTest.transferResumesAfterEachOfManyStorageOutages`. Without that change, 7 of 12 seeds failed on 20 Mbit/s.

**Cause.** The last pack of a stream may exceed its credit. A subscriber that had stored one pack of 29 kB then lost 11 times as much, and `ServingGuard` raised its interval from 8 to 30 s at a ratio of 8.

**Fix.** The interval grows in proportion to the ratio, so the rate of wasted bytes has the same bound. All 12 seeds resume within 10 s.

**Test.** That test, with a second seed.

**Cost.** No format or protocol change. A subscriber that loses between 8 and 30 times what it stores is served again sooner.
