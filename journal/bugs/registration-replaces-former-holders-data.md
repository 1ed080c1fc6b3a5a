# A stranger's registration replaces the former holder's secret storage

Superseded in 0.6.0 by [account IDs](../account-ids.md).

- **Found by** a tester of the fixes, on real servers. It is open.
- **How it shows.** After a wipe in a split and `weft accept-data-loss`, a stranger registers a lost user ID and sets up encryption. The heal locks the account, or makes it unconfirmed if it was reactivated. After `weft user reset-password` the former holder has the stranger's secret storage and master key.
- **Cause.** Only an account that the operator adds has an [undo log](added-account-replaces-former-holders-data.md), and a reset reverts only an unconfirmed account.
- **Tried.** A registration after a known loss opened a scope, and a reset also reverted a locked account that has the mark of an unverified registration. That passed both tests below, but was not kept:
  - A lock does not show a second holder. Two password changes around a rollback lock an account too, and the reset then deleted its only holder's secret storage. `ProvisionalAccountTest.resetAfterARollbackKeepsTheDataOfARegistration` fails with it. To tell the two apart, the account's row needs an ID of its registration, which is a change of format.
  - If the former holder has registered again, the reset discards their new keys, and `weft user confirm` refuses a locked account.
- **Test.** In `ProvisionalAccountTest`, `resetOfALockedRegistrationReturnsTheDataOfTheFormerHolder` and `resetOfAReactivatedRegistrationReturnsTheDataOfTheFormerHolder` are expected to fail.
