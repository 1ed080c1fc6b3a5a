# One stored state for the completeness of the server log

## Problem

`ServerLog.mayLackRows` was computed from evidence in memory: one replica that the roster called complete, the time of an unlock, and the comparison of rooms.
An outdated replica, a restart and a bundle each made it false too early. An empty disk that reached no peer was no loss at all. Its callers added conditions of their own, and no two agreed.

## Decision

`LogCompleteness` belongs to the loss ID of the comparison of rooms, and shares its timeout. It stores which servers have answered over a connection, and whether each held a log.

| The merged roster | The log is complete when |
|---|---|
| Names a complete, unrevoked replica, and none of those has answered without a log | Every unrevoked server of the roster has returned its rows and rooms |
| Otherwise | Every unrevoked server of the directory has |

- A replica that has dropped the log was replaced, so the roster is outdated. That is why it widens the search.
- "Held no log" is stored, because the server may then fill that peer with an incomplete log, which would count as returned after a restart.
- An unlock, and a row that returns after the end, count as a new suspected loss.
- Bundles can still end the recovery of rooms. The loss ID then stays until the log is complete.
- `weft init` writes the file `first-start`, and the first start deletes it. A marker that the first start *writes* would die with the disk.
- A lone server has nobody to wait for, and a server that was given up need not be revoked. `weft accept-data-loss` ends the wait as its timeout does.

`hasUnreturnedRecords` and `isVerified` remain, for questions that the state does not answer: whether records are in transit now, and whether an undetected rollback is ruled out.

## Two stages

A server that is cut off from all its replicas copies its log to any server that it reaches. The former replicas never learn that, so after a loss no answer of theirs can prove that a silent server holds nothing.

| Option | Result |
|---|---|
| Trust the roster | A stranger took a lost user's ID |
| Also await the servers of `RoomServerSet` | That row is as outdated as the roster |
| Choose only replicas that the roster already names | A split would leave new accounts without any copy |
| Await every server for everything | One dead camp would block lookups of aliases, key backups, upgrades and lists after each recovery in the federation |
| **Await every server only for what cannot be undone** | Chosen |

The table above now ends the first stage, `mayLackRows`. The second, `mayRowsReturn`, ends when every server has answered.

## Reads

The design asked for a token that proves completeness, and for sealed results. Nearly all reads serve a user's own data, which a cut-off server must answer, so they would all have opted out.
`ReplicatedTable` has no plain read instead: a caller chooses `findOrRetry` or `findLocal`. `ArchitectureTest` lists each table with binary rows, and what its reader does about an unknown one.

## Cost in availability

While the log is incomplete, these get 503: registrations by clients, unknown tokens, logins of unknown users, whole key backups, unknown aliases and profiles, new aliases, and invites of unknown local users. No room is deleted.
On an old or empty disk, so do the lists of rooms, devices, pushers and tags, and the room directory. On an empty one, so do [returned passwords](outdated-replica-credentials.md).
Sends, pushes, bridges, known logins and the operator's accounts work.

| Case | Before | Now |
|---|---|---|
| A restore, a wipe or a move with all replicas reachable | Until one replica had returned its rows | Until all have returned their rows and rooms |
| The same with one dead replica | No wait | 7 days of running time, unless the operator revokes its key or accepts the loss |
| A wipe that reaches no server | Registration worked, and tokens got 401 after 60 s without seeds | Until contact, or the same limits |
| A wipe with one unreachable replica | Returned passwords worked | Only returned logins and the operator's new passwords work, with the same limits |
| Any loss with one dead server that is no replica | No wait | Registrations, new aliases and unknown tokens wait, with the same limits |
| A known loss with one unreachable replica | The server wrote into rooms without another server | Leaves of deactivated users, upgrades and erasures in those rooms wait, with the same limits |
| Only bundles arrive | Until their round trip | The same limits |

## What remains

Between the two stages, a row that only an unknown replica holds reads as absent. Its alias gets 404, and a message for all devices misses its device.
The owner receives the same messages whether a silent server holds such a row or nothing, so each kind of request can be either right in the first case or prompt in the second.
A build with only the second stage failed `LogCompletenessTest.deadServerThatIsNoReplicaDelaysNothing` and two other tests of that promise. The argument does not decide which requests wait, and it assumes that a split may choose new replicas.

An empty disk cannot tell a wipe from a first start after `weft init` of 0.4.0, which wrote no file `first-start`. A seed that never knew the server proves nothing, because the server may have reached only others. So that start counts as a loss.
