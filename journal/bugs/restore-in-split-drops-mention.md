# A mention was not pushed to a pusher that returned late

- **Found by** the connectors tester.
- **How it showed.** After a restore in a split, a room returned before one member's pusher. If another member had a pusher, the mention was never pushed.
- **Cause.** The room's cursor waited only if no member had a pusher.
- **Fix.** The cursor waits until the log is complete, and each present pusher has its own position ahead of it.
- **Test.** `PushTest.pusherThatReturnsLateGetsTheMentionAndTheOthersGetItOnce`.
- **Cost.** While the log is incomplete, a gap is scanned at one slice a second, and a new pusher also gets the unread mentions since the loss.
