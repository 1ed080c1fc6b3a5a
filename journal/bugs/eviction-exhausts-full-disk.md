# Eviction used up the reserve of a full disk

- **Found by** the disk tester.
- **How it showed.** The disk filled while the archive was unreachable. After its return the server wrote stubs until the database no longer opened, and answered 503.
- **Cause.** A stub takes space at once, and only a purge frees the replaced row. Neither eviction nor the restore of an erased stub's chunk tested for a full disk.
- **Fix.** Each step of both tests it, and so does the sweep before a purge.
- **Test.** `StorageGrowthTest.evictionUsesNoReserveOfAFullDisk` and `erasureRestoresNoChunkOnAFullDisk`.
- **Cost.** None. Such a disk still needs its operator to free the space for one purge.
