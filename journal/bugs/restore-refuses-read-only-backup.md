# A write-protected backup could not be restored

- **Found by** independent testing of the operator's tools.
- **How it showed.** RocksDB could not open the copy of `LOCK`.
- **Cause.** Copies kept the source's mode. Tests run as root, which ignores modes.
- **Fix.** Copies get the default mode, in a private directory.
- **Test.** `RestoreAccessTest.restoredFilesOfAWriteProtectedBackupAreWritable`.
- **Cost.** None.
