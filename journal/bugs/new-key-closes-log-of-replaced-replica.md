# A new key closed the log of a replaced replica that had the only uploads

- **Found by** the tester of the fix for key replacements.
- **How it showed.** After a wipe, the replica went down while uploads returned, and was replaced. After a new key, none of 12 files returned, and `weft key recover` found no locked log.
- **Cause.** The roster dropped the unreachable replica, and only the roster decided whether records could still return.
- **Fix.** After a loss, a replica stays in the roster until it has returned its uploads.
- **Test.** `ReplacedLogTest.newKeyAfterTheReplacementOfAReplicaWithUnreturnedUploadsKeepsTheOldLog`.
- **Cost.** If such a replica never returns, a later loss waits for it, and a new key leaves the old log locked, until its key is revoked.
