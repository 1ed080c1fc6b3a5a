# A restore kept a bundle's invite and discarded its room

- **Found by** the tester of the operator's tools.
- **How it showed.** Without a link, the join got 502.
- **Cause.** `BUNDLE_ROOMS` came from the backup alone.
- **Fix.** A restore copies each staged room of which the backup has fewer events, under a new number.
- **Test.** `OutdatedDiskTest.restoreKeepsTheRoomOfAnInviteThatABundleBrought`.
- **Cost.** None.
