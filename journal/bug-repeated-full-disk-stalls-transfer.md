# Repeated short periods of full disk stall a healthy server's catch-up

Open. The tester of the link and seal fixes found it. `FullDiskTest.transferResumesAfterEachOfManyStorageOutages` is expected to fail. No fix was tried.

1. `south` is cut off from `north`, whose site has four servers. `north` writes 600 messages of 30 KB.
2. The link returns with 400 kB/s and a round trip of 300 ms. One copy takes 34 s.
3. Whenever `south` has stored more events, its free space falls below 64 MiB for about 2 s, as beside another program's temporary files.

**Cause.** Since 33a3489, `Subscription.pauseStream` (`Subscription.java:187`) unsubscribes and discards what is queued and in flight, but the connection stays open.
`ServingGuard.recordSubscription` excuses bytes in flight only if `newConnectionId != connectionId` (`ServingGuard.java:79`). So lines 82 to 91 count them as a repeated request.
The rate halves each time, the delay grows with the size of the source's site, and its limit is 600 s. The count is forgotten only after 600 s without a repetition.

**Elsewhere.** Every other honest close on a live connection takes this path: `yieldStream`, `restartStream` at `StreamBuffers.isOverLimit`, and a join that `JoinFetcher.checkAttempt` ends.
That check also ignores `Busy`. These were not tested.

**Release d310361.** It does not have the bug: no wait exceeds 2.2 s. This is a regression of 33a3489.
