# A canceled upgrade replaced a later one

- **Found by** the rooms tester.
- **How it showed.** An administrator's upgrade was canceled, and the creator upgraded later. In half of the rooms all members were sent to the canceled room.
- **Cause.** Tombstones competed if their senders had the level now.
- **Fix.** They compete only if they are valid, and no other upgrade or withdrawal follows them.
- **Test.** `UpgradeLinkTest.endedUpgradeDoesNotCompeteWithALaterOne`.
- **Cost.** None.
