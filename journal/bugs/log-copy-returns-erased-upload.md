# The server log wrote an erased upload back to the disk

- **Found by** CI: `MediaTest.restoreKeepsADeferredDeletionOfTheReplacedData` failed in one run on a busy machine.
- **How it showed.** An operator restores an older backup, and then one that follows a file's erasure. The file was on the disk again milliseconds after the start, and stayed while any server was unreachable. Nobody could download it.
- **Cause.** The server that ran on the older backup copied the file to its log a second after its start. The test usually stopped it earlier; with a pause of 4 s it failed in three of three runs. The second restore keeps those records, and `UploadRestorer` wrote the file from them although its deletion was already pending.
- **Fix.** `UploadRestorer` writes no upload that awaits its deletion. A citation ends that wait within a second, and the file is written then.
- **Limit.** The log keeps its copy until the recovery ends, because a lost message may cite the file (CONFLICT-15). `weft erase` names it.
- **Test.** `MediaTest.copyInTheLogOfTheReplacedDataReturnsAnErasedUploadOnlyForACitation`. The test that failed is unchanged, apart from its shared set-up.
- **Cost.** One index lookup a second for each deferred deletion.
