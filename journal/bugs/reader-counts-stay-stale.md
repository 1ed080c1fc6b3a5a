# A large room's reader counts were published only after a later receipt

- **Found by** the client tester.
- **How it showed.** A restart within 10 s of a receipt lost it, a room that grew past 250 users in a split discarded it, and a reader who had left stayed counted.
- **Cause.** Only a receipt started the timer, which was in memory.
- **Fix.** A start and each change of the state also schedule a review, which publishes whatever differs from the present receipts.
- **Test.** `RemoteReceiptTest.countFollowsTheGrowthOfTheRoomARestartAndADeparture`.
- **Cost.** A room with over 250 state events reads its receipts at most once in 10 s while its state changes.
