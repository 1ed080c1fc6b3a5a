# A lost sole archive caused an endless download

- **Found by** the tester of eviction.
- **How it showed.** An idle, upgraded server took 248 kbit/s from a member, and its count of evicted events never fell.
- **Cause.** The return of history used the readers' fetch, which falls back to members. Their contents lack the signatures, so each pass discarded them.
- **Fix.** A read that needs a signature asks only the archives, and the return of a chunk requests the signatures first.
- **Test.** `LostChunkTest.lostSoleArchiveCausesNoDownloadThatRestoresNothing`.
- **Cost.** The server still asks the archive for one chunk every 2 s, so that a restored archive is noticed.
