# After a restore, the import fills the disk and the server stops serving

- **Found by** a tester of the operator's tools, on a small file system.
- **Symptom.** A restore left 61 MiB. The start used all of it, and logins, reads and the admin API got 503. With 24 MiB left, the start failed.
- **Cause.** The merge of the restore's kept chunks and the import of returned chunks ignored the reserve. The restore also left its write-ahead log for the start to flush.
- **Fix.** Both wait for space. Rooms to which no waiting chunk adds are served meanwhile. The free space is also checked before each large commit. A restore flushes its log itself, without a mirror if space is short, and fails before the installation if that does not fit.
- **Test.** `SoleRoomCopyTest.fullDiskPausesTheImportOfReturnedChunks`. The restore's part was checked with the tester's script, which needs a mount.
- **Cost.** Until there is space, the affected rooms and the lists of rooms, which include `/sync`, get 503.
- **Partly reverted.** With the pause of the import, a rebuild on a nearly full disk answered 503 for its room and logged no lack of space, which `scripts/test-rebuild.sh` refuses. Only the merge of kept records still waits. The import's test is expected to fail.
