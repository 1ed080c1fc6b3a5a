# A restore over older data reactivated a deactivated user, or removed an active one from all rooms

Found by an independent review of the restore fixes, on real servers, after a failover and the move back.

- **Cause.** The restore took each record of diverged data whose last deactivation ID the backup lacked as the later one. Diverged data can as well be older.
- **Fix.** `Deactivations.mergeDiverged` is the one rule for two records. The account stays active only if the backup has every ID, and never gets a password of diverged data.
  A deactivation ends the backup's rooms only if no reactivation of the backup can have followed it. Otherwise it is unconfirmed: nobody can log in, both records keep their rooms, and the restore names the user.
- **Rejected.** Ordering by timestamps, because a wrong clock would then write leaves that cannot be undone.
- **Tests.** `ReactivationTest.restoreOverOlderDataActivatesNoAccountAndEndsNoRoom`, `restoreKeepsAReactivatedAccountOfDivergedData`.
- **Twin.** An account that was [created again](restore-ends-rooms-of-recreated-account.md) on an empty disk has no ID.
- **Cost.** One `weft user reactivate` for each user who was reactivated on diverged data.
