# A canceled ban stayed in the old room (RIGHT-9), and a late ban was never copied

- **Found by** the upgrade tester; the twin was a lead that a test confirmed.
- **How it showed.** After the upgrader had left the old room, a ban that a heal canceled in the new room stayed in the old one. And a late ban never reached the new room if its sender and the upgrader had left.
- **Cause.** Only the servers of the original's sender and of the upgrader wrote these events.
- **Fix.** Any server with a moderator undoes a backward ban, and copies the accepted change of a sender who has left.
- **Test.** `UpgradeOldRoomTest.canceledBanIsUndoneAfterTheUpgraderHasLeftTheOldRoom` and `lateBanIsCopiedAfterItsSenderAndTheUpgraderHaveLeft`.
- **Cost.** Up to one such event from each server with a moderator.
