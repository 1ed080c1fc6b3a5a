# An added account replaced the former holder's data

Superseded in 0.6.0 by [account IDs](../account-ids.md).

- **Found by** the tester of data losses.
- **How it showed.** After a wipe in a split, the operator added another person under a lost user's name, and gave the account back after the heal. The owner had that person's profile, secret storage and key backup.
- **Cause.** The merge prefers what this disk wrote, and it precedes the operator's decision.
- **Fix.** An account that is added on an unverified disk is provisional. `UndoLog` keeps, for each row of its own data that it writes, the previous value or the lost one that returns. A reset of the unconfirmed account writes those back, and a version that returns later replaces a reverted row. A confirmation deletes the entries, and so does a verified disk without a former holder.
- **A mistake.** The first version had one entry for each row. On real servers the former holder had been provisional too, so its entries returned, and the reset deleted its key backup. Each entry now names the creation of its account.
- **Rejected.** Refusing those writes keeps clients from setting up encryption in a split. Reverting every row that this disk wrote also deletes an owner's rows that damage has separated from their account.
- **Test.** `AccountMergeTest.addedAccountOfAnotherPersonReplacesNoAccountDataOfTheFormerHolder`, and the tests of resets in `ProvisionalAccountTest`: with a restart, a second wipe, a late restore, and a reset before the log has returned.
- **Cost.** The replicated table `UNDO_LOG`, with a row for each row that a provisional account writes. Each entry [names its row's version](restore-makes-reset-delete-data.md). A server that never has a replica keeps them. A reset of an unconfirmed account discards the added account's settings, even if it went to the same person. The keys of its key backup stay stored, and no request reads them.
- **Not covered.** A reset before anything has shown a former holder counts as a confirmation, which has no test. A stranger who [registers a lost ID](registration-replaces-former-holders-data.md) after the wait has ended is locked, but has no undo log.
