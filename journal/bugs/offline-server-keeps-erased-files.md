# After a restore, any offline server kept all erased files on the disk

- **Found by** independent testing of the recovery fixes.
- **How it showed.** A file was uploaded, sent and redacted after a restore. It stayed in `media/uploads` while an unrelated server was offline, and `weft erase` reported success.
- **Cause.** A recovery deferred the deletion of every upload, because a lost event might cite it. `weft erase` listed only events.
- **Fix.** An upload since the start is deleted at once, because no lost event can cite it. `weft erase` names the files whose deletion is deferred.
- **Test.** `MediaTest.recoveryDefersOnlyTheDeletionOfOlderUploadsAndEraseNamesThem`.
- **Cost.** The server remembers its latest 4,096 uploads. Older ones still wait for the end of the recovery.
