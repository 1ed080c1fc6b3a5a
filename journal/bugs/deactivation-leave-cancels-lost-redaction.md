# A deactivated moderator's repeated leave canceled their redaction

Found by an independent review of the deactivation fixes, on real servers, after a restore in a split.

- **Cause.** In a ranked room the leave waited only for one member. It was concurrent with the lost redaction, which another member held, and so canceled it.
- **Fix.** The leave waits for every uncompared server, in all room versions.
- **Rejected.** Waiting only for the room's members: the restored data does not know those who joined after the backup.
- **Test.** `ReactivationTest.leaveWaitsForEachServerThatMayHoldALostRedaction`.
- **Cost.** After a loss, a deactivated user looks joined for up to 7 days while any server is down (`leaveWaitsForNoServerOutsideTheRoom`, expected to fail).
