# A display name that was deleted just after a restore stayed

- **Found by** independent testing of earlier suspicions.
- **How it showed.** The deletion got 200, and the rooms that returned a moment later kept the name.
- **Cause.** Only `PUT` waited.
- **Fix.** [Every endpoint waits](media-404-during-recovery.md). In a split the change cannot wait, so `ProfileRecovery` stores it, and applies it to each of the user's member events that returns.
- **Test.** `CatchUpTest.requestThatDependsOnRoomsWaits`, `RestoredClientTest.profileChangeInASplitReachesARoomThatReturnsAfterARestart`.
- **Cost.** One row for each such user until the recovery ends.
