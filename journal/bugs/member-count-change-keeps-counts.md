# Unread counts under a rule on the member count depended on a restart

- **Found by** the client tester.
- **How it showed.** An initial sync got 0 before a restart and 5 after it.
- **Cause.** A count continued from the previous one, although another rule matched by then.
- **Fix.** It starts again when a condition on the member count has changed its result.
- **Test.** `ResumedSyncTest.countFollowsTheNumberOfMembers`.
- **Cost.** None.
