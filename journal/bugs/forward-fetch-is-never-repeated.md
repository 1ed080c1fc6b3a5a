# The fetch of a forwarded file was never repeated

- **Found by** independent testing of the file fixes.
- **How it showed.** Of 300 forwards in a split, 44 never got their file. Nor did a forward whose sender left the original's room in the split.
- **Cause.** `ForwardVerifier` ignored a fetch that failed, expired or was evicted. A server that has left a room also has no right to its files.
- **Fix.** Such forwards wait in a queue. One is retried every 30 s, and one after each fetch that succeeds. Beyond 4,096, a scan finds the others.
- **Still open.** After the leave, the file comes only when a user of that server joins the original's room again. No other server can fetch it either, since none shares a room with the holder. The only fix found is a right for a server that left without a kick or ban, to the files cited before its leave. It was withdrawn untested, because it breaks the guarantee that only a joined server reads a room's files.
- **Tests.** `MediaTransferTest.forwardsOfASplitAreFetchedAfterTheHeal` and `forwardIsFetchedWhenItsServerRejoinsTheRoomOfTheOriginal`. `forwardIsFetchedAfterItsServerHasLeftTheRoomOfTheOriginal` is expected to fail.
- **Cost.** At most one more fetch every 30 s while fetches fail.
