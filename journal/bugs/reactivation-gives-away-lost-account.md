# A reactivation gave a lost account to another person

- **Found by** the tester of recent fixes to data losses.
- **How it showed.** After a wipe in a split, the operator added another person under a lost user's name, then suspended and reactivated that account. After the heal, that person read the former holder's private room, and the status listed nothing.
- **Cause.** `weft user reactivate` shared the code of `weft user reset-password`, which names the holder of a user ID. For the same reason, it discarded the data of an unconfirmed account, and let an unverified registration replace a lost account.
- **Fix.** A reactivation keeps the marks `added` and `unconfirmed` and the undo log, and marks an unverified registration as added. Two versions with a common grant are one account, so a reactivation after a restore needs no confirmation.
- **Test.** The four tests of `ProvisionalAccountTest` whose names start with `reactivation`.
- **Cost.** An unconfirmed account needs `weft user confirm` after its reactivation.
- **A lock** is kept too: see [the later fix](reactivation-ends-lock.md).
- **Open.** The device and master keys of an unconfirmed account are published, although it can read no message. Withholding them would leave the rightful holder without the room keys of the messages that precede the confirmation. It would also come too late: a peer can fetch the keys at the heal, before anything has shown a former holder. `keyQueryOmitsTheMasterKeyOfAnUnconfirmedAccount` is expected to fail.
