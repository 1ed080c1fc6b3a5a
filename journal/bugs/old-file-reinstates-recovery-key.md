# An outdated `recovery.pub` reinstated a replaced recovery key

- **Found by** the tester of documented caveats.
- **How it showed.** After a dead disk the operator put back the file from the installation. After the next loss, the current key was refused and the replaced one accepted.
- **Cause.** The file alone chose the key.
- **Fix.** The log records each replaced key's successor, and the server follows those rows from the file's key.
- **Test.** `SharedRoomRecoveryTest.outdatedPublicKeyFileDoesNotReinstateAReplacedRecoveryKey`.
- **Cost.** A new replicated table. Replacements by 0.4.0 are not recorded.
