# `weft user add` gave a lost account to another person

- **Found by** the tester of data losses.
- **How it showed.** After a restore in a split, the operator added a person under a name that a lost account had. After the heal that person read the owner's private room.
- **Cause.** A creation counted as the operator's choice of a password, and so won the merge.
- **Fix.** It does so only on a disk that started without accounts, whose operator creates the former users again. Elsewhere the account is locked when a lost one returns, unless `weft user reset-password` has confirmed the owner. The command says which case applies.
- **Test.** `AccountMergeTest.accountThatIsAddedAfterARestoreReplacesALostOneOnlyAfterAReset`.
- **Cost.** An account that is created again after a restore needs a second command. On an empty disk, only the warning protects a lost user's ID: nothing tells a former user from a new one.
