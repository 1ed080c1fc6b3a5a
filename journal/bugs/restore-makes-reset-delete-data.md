# After a restore, a reset deleted the former holder's data

Superseded in 0.6.0 by [account IDs](../account-ids.md).

- **Found by** the tester of recent fixes to data losses.
- **How it showed.** After a wipe in a split, the operator added another person under a lost user's name, took a backup and restored it. After the heal, `weft user reset-password` deleted the former holder's profile, secret storage and master key. After a dead disk it kept the other person's instead.
- **Cause.** The [undo log](added-account-replaces-former-holders-data.md) told the lost version from the added account's by authorship, which a restore clears. Its entries kept "absent", and the reset wrote that. Without authorship the account was also locked instead of unconfirmed, and the former holder's undo log could replace the added account's.
- **Fix.**
  - An undo entry names the version of its row. That version identifies the added account's side of a merge, and a reset deletes a row only at that version.
  - A restore keeps the authorship of a provisional account that was added after a known loss. A write of the replaced data after a loss still follows it.
  - Two concurrent scopes of unknown order both end, so a reset reverts neither.
- **Test.** In `ProvisionalAccountTest`: `resetAfterARestoreOfTheAddedAccountReturnsTheDataOfTheFormerHolder`, `restoredAccountPrecedesOneThatTheReplacedDataHasAdded`, `resetDeletesNoRowWhoseMergeTheUndoLogHasMissed` and `resetRevertsNoScopeOfTheFormerHolderAfterASecondWipe`.
- **Cost.** Each write of a provisional account's data also rewrites its undo entry. No release has the earlier format of the entries.
- **Open.** If a second wipe precedes the heal, and both accounts return from replicas, nothing orders them. The account is locked, and each row that both wrote keeps the value after more writes. Ordering them needs the creation in the account's row and in every record of its data, because records return in any order. `resetAfterASecondWipeBeforeTheHealReturnsTheDataOfTheFormerHolder` is expected to fail.
