# After a restore, the import fills the disk and the server stops serving

- **Found by** a tester of the operator's tools, on a small file system.
- **Symptom.** A restore left 61 MiB. The start used all of it, and logins, reads and the admin API got 503. With 24 MiB left, the start failed.
- **Cause.** The merge of the restore's kept chunks and the import of returned chunks ignored the reserve. The restore also left its write-ahead log for the start to flush.
- **Fix.** Both wait for space. Rooms to which no waiting chunk adds are served meanwhile. The free space is also checked before each large commit. A restore flushes its log itself, without a mirror if space is short, and fails before the installation if that does not fit.
- **Test.** `SoleRoomCopyTest.fullDiskPausesTheImportOfReturnedChunks`. The restore's part was checked with the tester's script, which needs a mount.
- **Cost.** Until there is space, the affected rooms and the lists of rooms, which include `/sync`, get 503.
- **The script that needed the bug** (DATA-58). The pause of the import was undone once, because `scripts/test-rebuild.sh` then got 503 for its room and found no "No space left" in the log. That 503 is correct, and came without the pause too: below the reserve, the salvaged events of a rebuild wait for space. The script had passed only because this import exhausted the disk. It now requires that a rebuild with 1,200 KiB free does not fill the disk, that the room waits, and that all messages return without a restart once there is space.
- **A twin of the pause.** A tail that lacks its parents is opened in each pass, so a pause at its opening would withhold the lists of rooms after any restart on a full disk. The import pauses only once the pack's references are resolved (`tailThatLacksItsParentsDelaysNoRoomAfterARestartOnAFullDisk`).
- **Two faults that the script had lost.** A reviewer found that, without the bug, no case filled the disk after the rebuild or stopped the server before the import. The script now fills the disk during the pause until a write fails with ENOSPC, and sends SIGTERM and SIGKILL during the pause. Each case then compares all messages.
