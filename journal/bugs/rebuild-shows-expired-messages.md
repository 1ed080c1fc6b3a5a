# A rebuild showed expired messages again

- **Found by** the disk tester.
- **How it showed.** While the policy or the last expired event waited behind a destroyed one, clients read and searched the expired messages before the gap.
- **Cause.** The salvaged expiry applied only once the room held both events.
- **Fix.** It applies to each event from its import on, until a later policy ends it or lengthens the lifetime.
- **Test.** `ExpiryPositionTest.expiredMessageBeforeAGapStaysHidden`, `healOfAGapShowsNoExpiredMessageAndHidesNoNewOne`.
- **Cost.** If no server returns the policy, those messages stay hidden until a moderator sets another.
