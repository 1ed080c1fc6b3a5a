# Credentials from an outdated replica

## Problem

A replica is down during `weft user reset-password`. The owner's disk then dies, and the empty server reaches only that replica.
The old password and the ended logins worked until a replica with the reset answered. The recovery tester found this.

## Why no fix keeps a split available

Take two runs with the replicas south and east. In both, south loses contact with the owner, the owner's disk dies, and east is then beyond a split.

| Run | While south was out of contact | The old login must |
|---|---|---|
| A | Nothing changed | Send: each side of a split accepts messages |
| B | The password was reset, and east stored that | Be refused |

The owner's empty disk and south's disk are the same in both runs, and so is every message that either receives. No rule can tell the runs apart.

| Option | Result |
|---|---|
| Await every replica before any credential works | One dead replica or a split locks out the whole site, for up to 7 days after each wipe |
| Await a majority of replicas | The same for a site that reaches one of three. It is also safe only if a reset waits for a majority, so an operator in a split could not lock out a lost phone |
| Trust a replica only if it was in contact until the loss | A replica cannot tell its owner's death from a cut that preceded the reset |
| Let credentials expire unless the owner renews them at the replica | A server that was down for longer than that period locks out its users, and a reset within it is still missed |
| Admit sends, and refuse reads | Nothing is delivered on that side, and the lost phone still writes as its user |

The first option was also built, as a 503 for every login while the named replicas are awaited. It made `outdatedReplicaRevivesNoLoginAfterAWipe` pass, and failed the send of a valid login in `outdatedReplicaRevivesNoPasswordAfterAWipe`.
The argument reaches only logins that the reachable copies show as valid. It does not say that the window cannot be narrower: more replicas of revocations would narrow it, and were not tried.

## Decision

The argument covers logins, which must send. It does not cover passwords: a new login is no send, and the operator of a cut-off server can set a password.

| Returned to an empty disk | Until every replica that the log names has answered |
|---|---|
| A password | Gets 503, whether it is right or wrong, in a login and in every other check of a password. A hash that was set after the wipe names that wipe, and works |
| A login | Works, as that of a backup does. The first replica with the reset ends it (`OutdatedDiskTest.currentReplicaEndsWhatAnOutdatedOneHasRevived`) |

`OutdatedDiskTest.outdatedReplicaRevivesNoPasswordAfterAWipe` shows the first row. `outdatedReplicaRevivesNoLoginAfterAWipe` is marked as expected to fail.

**Cost.** After a wipe with one unreachable replica, a user without a login cannot log in for up to 7 days, unless the operator resets the password, revokes that replica's key or accepts the loss.

**Not covered.** A restored backup's passwords work in a split, because every user whose login followed the backup needs one to send. A password also works while only an unknown replica holds its replacement ([two stages](log-completeness.md#two-stages)).
