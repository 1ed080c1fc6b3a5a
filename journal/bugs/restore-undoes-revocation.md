# A restore undid changes of access

- **Found by** independent testing of the operator's tools.
- **How it showed.** After a restore in a split, a revoked server connected and read new messages.
- **Cause.** Only deactivations were copied from the replaced data, and from any readable directory.
- **Fix.** `ReplacedData` copies revocations, descriptors, erasure codes and upload entries. If `RunHistory` shows that the replaced data continues the backup, it also copies accounts, logins and registration tokens. Otherwise the command warns. Each opening for writes stores a random run ID and the sequence number at which the previous run ended. Earlier formats count as one run, named by RocksDB's database ID.
- **Not done.** Sequence numbers alone cannot decide: a store that was restored from an older backup outgrows a newer one, and would override its passwords.
- **Test.** `RestoreAccessTest`.
- **Cost.** A new table `RUNS`, and one synced write at each start. A restore no longer returns accounts to their state at the backup; move the data away first for that.
