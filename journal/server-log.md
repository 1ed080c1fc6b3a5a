# The replicated server log

## Problem

Everything outside shared rooms had one copy and no history. With 150 users on real servers, a dead disk left 0 of 147 passwords and
0 of 20 direct rooms. A week-old backup revived 10 replaced passwords, 5 logged-out devices and 3 deactivated users.
A restore guessed the order of two stores from run lists, sequence numbers and counts of logins, and each fix left a rarer case.

The same check now keeps every password, login and direct room, and revives nothing: without a backup, with one, and with one of two replicas down.
[docs/reference/server-log.md](../docs/reference/server-log.md) describes the result.

## Options

Only the last one was built. The others were rejected on paper, so they have no measurements.

| Option | Why not, or why |
|---|---|
| A hidden room with encrypted events | A room cannot be compacted or deleted, so each read marker would stay for good. Replicas would be members, with joins, trees and audits that cost bytes while idle |
| Signed segments with periodic snapshots | An erasure must leave the replicas, and would force a snapshot: the whole log over a thin link. A snapshot must also not replace a fork that its writer has not seen |
| A map of rows, with a stored cursor for each replica | Cursors roll back with either disk, and do not show rows that damage has removed |
| **A map of rows, compared by range digests at each start** | An overwrite is the compaction. Wipes, restores, damage and lost responses on either side are one case: an unexpected revision. A restart sent 3.8 kB for 15,252 records, and 31 kB for 152,502 |

The price is about 130 bytes a record for its ID, nonce, tag and signature, and no compression across rows. Only the owner merges,
and a resolution is a new write, so resolvers need not commute.

Deletions need records. A version vector for the whole log would avoid them, but a hostile replica could then delete an account by omitting it.

## What broke the first design

| Guess | Counterexample | Rule |
|---|---|---|
| Imported rows are defaults that any write replaces | After an upgrade nearly all rows are imported. A stranger who registered on a wiped disk would silently replace the owner | A write replaces an import only if it descends from one of at least that rank |
| The union with an old backup is safe | A logout before the upgrade has no record | The first import lists its credentials |
| A login cites its password | A logout of all devices in a split misses a lost login | A login cites an epoch, which both operations replace |
| Concurrent passwords lock the account | The remedy on a wiped, isolated server is to create the accounts again, so the heal would lock all of them | A password that the operator sets after the loss stays |
| A replaced chunk can be deleted at once | Its replacement may be in a later batch | Deletions go last |
| A replica that is unreachable for 10 minutes can be replaced by any reachable one | In the simulator, the first server to reconnect after a 33-minute split got 1,010 records during the heal | A substitute must have been connected while the dial failed. The heal then sends 1 record |
| Old logs can go once all replicas have the new one | A replica at its limit of logs refused the new one for good, in 2 of the first 3,628 random seeds | Old logs are handled first, and a refusing replica drops the closed ones. 5,000 seeds pass |
| The recovery key should open every log that it can | On real servers it reopened the log of a replaced key, which may have been stolen | It opens the newest, whose rows close the others |
| A write that changes nothing needs no record | After a restore in a split, the deletion of a lost device and a return to the backup's value were undone at the heal | Until the disk is verified, such writes get records |
| What a disk wrote follows what it lost | A backup kept that flag, so its older password replaced the operator's later one | A restore clears the flag |
| Data with a known loss is older than an upgraded store | An earlier release may have served on it for days, and its deactivations were undone | Only a loss that this release stored lowers the rank |
| All imports of intact stores are alike | After a return to the earlier release and a second upgrade, changed accounts were locked, account data was reverted, and a write after the first import replaced a later suspension | A version names the hash of the imported value that it descends from, and replaces only that one. A disk that has imported an intact store, and lost nothing since, ranks its import above any other |
| A locked log only hides rows, so only denials must wait | With a backup and a new key, revoked credentials worked beside a reachable replica | Credentials wait for the recovery key. Only a log that was seen during a loss counts: otherwise the thief of a key from before the log could lock out a healthy server's users with one header |
| A mark fits into every join | A content within 54 bytes of the limit got 413. A larger limit would change the verdicts of released versions | Such a join has no mark, and follows one that has |
| An import is small enough for one batch | It took 0.7 kB of heap a row | Each index entry shows by its ID which key it belongs to, so the index is converted in place, in restartable batches |
| All rows are equally urgent | By calculation, one message with 20 local readers causes 13 kB of read markers on the uplink | Markers reach other sites every 10 minutes |

## Uploads

Only the last option was built.

| Option | Why not, or why |
|---|---|
| Replicas fetch files with the media protocol | They are not members, and would read them. Encrypted files would need a second set of quotas, comparisons and deletions |
| Records whose values are read from the file when they are sent | Saves up to 128 MiB of disk, but every reader of the log would have to handle a missing or damaged value |
| **Chunks as rows of the log** | No new message. The local copy also repairs a damaged file. Every replica holds the same log, so the pace and the metered rule apply where chunks are added |

With three servers of one site on a loaded machine, one run copied 61 files of 41 MB in 32 s. After a wipe, all were downloaded 5.9 s after the start.
The slowest send during the erasure of a 30 MiB file took 139 ms. The first version checked its window once a second, and reached only 0.26 MB/s.

## Unavoidable limits

**Uploads beyond the quota.** A server accepts 16 GiB of uploads, and what a peer stores for it must be bounded. Only the size of the bound is a choice.
The alternative is to refuse uploads that have no copy, and so all uploads in a split. The status counts such files.

**A revocation between a backup and the first upgrade, after a return to that backup.** The first import has password A, and the second B. Either the backup had A and the user chose B after the return,
or it had B and the user chose A before the first upgrade. The earlier release records neither, so both runs have the same rows. B stays, because the server accepted it until the second upgrade, which therefore revives nothing.

**Two stores of an earlier release.** Format 5 stored a password or a suspension without any order. Take a backup with state A and data with state B.
In one run the operator changed A to B after the backup. In the other, B was changed to A, the backup was taken, and that release then restored an older backup and ran on.
The rows are equal, and the sequence number of the data is higher in both. No rule gives the later state in both runs, so the account is locked or stays suspended, and the operator decides.
`AccountMergeTest.twoStoresOfAnEarlierReleaseReviveNoCredentialInEitherOrder` checks that. Format 6 did record runs. Using them would keep the run history for
one case, a restore before the first start of this release, which now costs password resets and logins.
Once such data has been upgraded, it counts as later than a backup from before the log. That is wrong in the second run, and the restore warns. To lock in this case
too would hit every password that changed between the backup and the upgrade.

**A new key on a rolled-back volume.** A replica holds records under the old key that the disk lacks. Either the volume was rolled back, or a thief
of that key wrote them, which is the usual reason for a new key. Without another sign of a loss the runs are equal, so the old log is closed.
The random test found this in one of its first 411 seeds, and exempts closed logs.
`ServerLogTest.newKeyOnASnapshotWithoutASignOfTheRollbackKeepsThePreviousLog` is the other choice, and is expected to fail.

**Unconfirmed writes, and stale credentials in a split.** Writes do not wait for a replica, and an isolated server must accept its users.
