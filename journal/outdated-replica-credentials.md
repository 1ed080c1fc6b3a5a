# Credentials from an outdated replica

## Problem

A replica is down during `weft user reset-password`. The owner's disk then dies, and the empty server reaches only that replica.
The old password and the ended logins work until a replica with the reset answers. The recovery tester found this.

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

## Decision

The returned credentials work, as those of a backup do. The first replica with the reset ends them, and also the logins that were made with the old password meanwhile
(`OutdatedDiskTest.currentReplicaEndsWhatAnOutdatedOneHasRevived`). The operator, who knows which run this is, can repeat the reset at once.

`OutdatedDiskTest.outdatedReplicaRevivesNoPasswordAfterAWipe` stays marked as expected to fail.
