# A restore on a nearly full disk leaves its tables without parity

- **Found by** a tester of the disk fixes (DATA-57).
- **How it showed.** After a restore that left under 72 MiB, the log said "only parity", and a damaged page was not repaired.
- **Cause.** A backup has no mirror, and the server gives a file without a copy its parity only while 72 MiB are free.
- **Fix.** A restore that reduces the mirror writes the parity itself. It leaves the reserve of 64 MiB, or half of it if the disk is already below the reserve. The log says that parity exists only where it fits.
- **Test.** `FullDiskRestartTest.tablesHaveParityAfterARestoreHasReducedTheMirror` and `parityOfARestoreLeavesTheReserveOrItsHalf`.
- **Cost.** Such a restore reads the database once more, and needs 3% of its size.
- **Limit.** A file whose parity does not fit gets it once 72 MiB are free. So does one for which the restore's copy of the uploads has taken the mirror's space. A start with 68 MiB free writes no missing parity: `FullDiskRestartTest.startAboveTheReserveWritesMissingParity` is expected to fail.
