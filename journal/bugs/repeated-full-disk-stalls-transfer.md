# Repeated short periods of full disk stall a healthy server's catch-up

Found by independent testing of the link and seal fixes.

1. `south` is cut off from `north`, whose site has four servers. `north` writes 600 messages of 30 KB.
2. The link returns with 400 kB/s and a round trip of 300 ms. One copy takes 34 s.
3. Whenever `south` has stored more events, its free space falls below 64 MiB for about 2 s, as beside another program's temporary files.

**Cause.** Since 33a3489, `Subscription.pauseStream` unsubscribes and discards what is queued and in flight, but the connection stays open.
`ServingGuard.recordSubscription` excuses bytes in flight only if `newConnectionId != connectionId`. So they count as a repeated request.
The rate halves each time, the delay grows with the size of the source's site, and its limit is 600 s. The count is forgotten only after 600 s without a repetition.

**Fix.** A stream that its subscriber has closed counts like one that a cut has ended, which also covers a stream that yields, a restart and an ended join.
That alone failed at 20 Mbit/s with a round trip of 600 ms: a warm connection carries a whole window before the first pack is stored, which is more than a cut excuses.
So after an outage the subscriber also starts with credit for one pack, and adds the size of each stored pack.
On real servers the wait then still grew to the 30 s that a cut may cost. It is now 8 s after a stream that delivered an eighth of what it lost.

**Tests.** `FullDiskTest.transferResumesAfterEachOfManyStorageOutages`, on four links.

**Cost.** A hostile peer gets by unsubscribing what it could already get by reconnecting: 256 KiB in 30 s. After about ten outages that each let one pack through, the wait is up to 8 s. A hostile peer that claims progress gets that interval until it has claimed the whole room.

**Release d310361.** It does not have the bug: no wait exceeds 2.2 s. This is a regression of 33a3489.
