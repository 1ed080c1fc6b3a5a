# A restore in a split removed a reactivated user from a room that they had joined again

- **Found by** independent testing of the operator's tools.
- **How it showed.** The server wrote a leave on the backup's branch, which won over the later join.
- **Cause.** Nothing in a join said which holder of the account wrote it. A count, a timestamp and a mark from the restore each guessed that for one case.
- **Fix.** One rule, since [withdrawn](../permanent-user-ids.md), replaces them: a join is ended unless it lists the ID of the account's last deactivation. Invites cannot list it, so the account records the ended ones.
  The sweep also covers reactivated users, and waits until the room can lack no events. Meanwhile `Room.isMemberHidden` denies access.
- **Rejected.** A counter in place of random IDs repeats its values after a loss. A leave with an early timestamp spares the rejoin, but still removes the user's invitees.
- **Lost invites** are [ordered by time](redacted-join-survives-deactivation.md). A restore over diverged data merges the two records of an account, because either may hold an ended invite (`deactivationOfDivergedDataKeepsTheEndedInvitesOfTheBackup`).
- **Tests.** `ReactivationTest.accountHasExactlyTheMembershipsThatFollowItsLastDeactivation` runs seeded joins, invites, deactivations, backups, restores, splits and heals against a model; `-Dweft.reactivation.seeds` sets the count. No earlier random test deactivated a user.
  `roomIsHiddenWhileItsLeaveWaitsForTheRecovery`, `restoreReturnsNoEarlierInviteFromAnotherServer` and `joinOfALostReactivationIsKeptAfterABackwardClockStep` cover single cases.
- **Cost.** Members can see that an account was reactivated. After a loss, a leave waits for every uncompared server, at most 7 days, and nobody can invite the user to that room meanwhile.
