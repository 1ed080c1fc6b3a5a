# A reactivation gave a returned account to a stranger

- **Found by** a fixer, from a lead in [an earlier fix](reactivation-gives-away-lost-account.md).
- **How it showed.** After a wipe, a stranger registered a lost user's ID, and the operator suspended that account. The lost account or one of its joins returned. After `weft user reactivate`, the stranger's `/sync` had the former holder's data.
- **Cause.** A reactivation ended the lock. The merge of a suspended account set none, because it has no password that could differ.
- **Fix.** A reactivation and a merge keep a lock. A suspended account that was registered on an unverified disk is locked by a concurrent version, like an active one.
- **Test.** `ProvisionalAccountTest.reactivationGivesNoReturnedAccountToAnUnverifiedRegistration`.
- **Cost.** The password that a reactivation prints for a locked account is refused. `weft doctor` lists the account, and `weft user reset-password` ends the lock.
