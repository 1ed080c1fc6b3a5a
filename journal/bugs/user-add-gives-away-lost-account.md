# `weft user add` gave a lost account to another person

- **Found by** the tester of data losses.
- **How it showed.** After a restore or a wipe in a split, the operator added a person under a name that a lost account had. After the heal that person read the owner's private room. The same happened if the rooms returned before the command, or without the account.
- **Cause.** A creation counted as the operator's choice of a holder.
- **First fix.** The account was locked when a lost one returned, except on a disk that started without accounts, whose operator was assumed to create the former users. That guess left the bug on an empty disk.
- **Rejected.** Locking there too ends the logins of every former user whom the operator has added again, and their apps discard their keys.
- **Fix.** One rule for every disk. An added account becomes *unconfirmed* once an account row or an own join shows an earlier holder. Its password and logins stay, but it gets 503 and no pushes until `weft user confirm` or `weft user reset-password`. The confirmation adds no grant, so it revives no replaced password.
- **Test.** `AccountMergeTest.accountThatIsAddedOnAnEmptyDiskReadsNoLostRoomWithoutAReset`, `addedAccountReadsARoomThatReturnsWithoutTheLogOnlyAfterAConfirmation`, `confirmationRevivesNoReplacedPassword`.
- **Cost.** Former users need one more command. Accounts have the fields `added` and `unconfirmed`, which 0.4.0 ignores.
- **Later fixes.** The newcomer could still [accept the former holder's invite](added-account-accepts-lost-invite.md) and [replace their data](added-account-replaces-former-holders-data.md).
