# A display name that was deleted just after a restore stayed

- **Found by** the tester who followed up earlier reports.
- **How it showed.** The deletion got 200, and the rooms that returned a moment later kept the name.
- **Cause.** Only `PUT` waited.
- **Fix.** [Every endpoint waits](bug-media-404-during-recovery.md).
- **Test.** `CatchUpTest.requestThatDependsOnRoomsWaits`.
- **Cost.** None.
