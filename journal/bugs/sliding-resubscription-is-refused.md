# With 257 room subscriptions, an app never synced again after a restart

- **Found by** the tester of clients, on real servers.
- **How it showed.** matrix-js-sdk repeats all its subscriptions after an expiry. That request got 400, which it took for another expiry, 15 times a second.
- **Cause.** `SlidingRequest` refused in one request what a connection truncates over several.
- **Fix.** A request keeps its last 256 subscriptions, as the manual says, and does not parse the others.
- **Test.** `SlidingSyncTest.requestWithTooManySubscriptionsKeepsTheLastOnes`.
- **Cost.** None.
