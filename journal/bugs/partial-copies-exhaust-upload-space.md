# Partial copies of uploads used up a replica's space

- **Found by** the tester of the fixes for full disks.
- **How it showed.** Ten users uploaded 1.5 MB each over a slow link. The replica stored 8.2 MB, and one file survived a wipe, although five fit.
- **Cause.** Users take turns by block, and a file was admitted by the space that was free then.
- **Fix.** The rest of each begun copy counts as used.
- **Test.** `PartialUploadCopyTest`, and `DeadDiskTest.uploadsOfOneUserLeaveSpaceForAnotherUserAndForSingleServerRooms`, which failed in most runs before, and in none of 16 since. The script returns five files.
- **Cost.** None. A restart forgets the reservations until each copy continues.
- **A regression,** found by the tester of this fix: a copy that could not continue kept its reservation, and blocked later files. It now releases it (`DeadDiskTest.stalledCopyReleasesItsReservation`).
