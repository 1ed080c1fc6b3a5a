# A second wipe revived an erased upload whose deletion was deferred

- **Found by** a tester of the fixes, on real servers.
- **How it showed.** A wiped server awaits an unreachable one, so it defers the deletion of a redacted attachment. After a second wipe the server log wrote the file back, its uploader could download it, and `weft erase` did not name it.
- **Cause.** Only a local row recorded a deferred deletion. The replicated row was written with the deletion itself.
- **Fix.** The replicated row is written when the deletion is deferred. A citation still cancels the deletion, also after a further data loss.
- **Open.** A file that only encrypted events have cited still returns, for its uploader alone, until it expires as an upload without citations. The same row ends the right to a file by its ID for good. If a lost citation then returned, readers of an app's forward would be refused. Telling the two apart needs a new value in the server log.
- **Test.** `DeferredDeletionTest`, in which `deferredDeletionOfAnEncryptedFileOutlastsASecondWipe` is expected to fail.
- **Cost.** The row stays after a canceled deletion. If a later data loss removes every citation, the file is deleted when the recovery ends instead of seven days later.
