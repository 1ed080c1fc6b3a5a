# A restored archive stays incomplete, and the status hides it

- **Found by** a tester of the disk fixes (DATA-55).
- **How it showed.** An archive was restored from its backup without its later data. Neither the status nor `weft doctor` named it, so an operator could go on to replace the other archive's disk.
- **Cause.** A new connection, and each hour, sampled one random room. The backup held all chunks of most rooms.
- **Fix.** A wiped or restored archive has restarted, and its `Hello` names its run. Each new run starts the full comparison, and the status names the archive until that has ended. The sample on each connection is deleted.
- **Test.** `ArchiveLossTest.restoredArchiveIsFilledWhenItConnects`.
- **Cost.** Each restart of an archive costs what a restart of its client does: 32 bytes for each chunk, and one chunk of every 256. An archive that names no run causes that on each connection.
