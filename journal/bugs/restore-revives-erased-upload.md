# A restore brought back a file that was erased before the backup

Found by independent testing of the operator's tools, which restored an older backup by mistake, and then the newest.

- **Cause.** A restore took each upload that only the replaced data had for one that followed the backup. The backup's erasure was complete, so nothing deleted the file again.
- **Fix.** `ErasedFiles` finds the uploads that the replaced data cites only by events that the backup holds as erased, and the restore omits them.
- **Test.** `MediaTest.restoreOverOlderDataRevivesNoErasedUpload`.
- **Open.** If the replaced data has received the erasure and deferred the deletion, it has no citation left, and the upload returns (`restoreKeepsADeferredDeletionOfTheReplacedData`, expected to fail).
  With a copy of `MEDIA_DELETIONS`, the file was not served and `weft erase` named it, but it was still stored 60 s after the last peer's return. The cause is unknown, so that change was removed.
- **Cost.** A restore that adds uploads loads the rooms of both stores once more, one store at a time.
- **Limit.** An erased event names no file. If the replaced data is unreadable or older than the citation, or has 4,096 citations of the file, the upload returns until it expires.
