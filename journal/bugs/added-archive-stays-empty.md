# An added archive stayed empty while the status reported nothing

- **Found by** the disk tester.
- **How it showed.** The operator added an archive, waited for a clean status and retired the old one. Old messages then answered 503.
- **Cause.** Only a missed chunk started the copy. The hourly sample took one random room, which could have no old chunks, and an unreachable archive missed nothing.
- **Fix.** Each archive is compared after every start and daily, and the status names it until that has finished. Each copy is read back. One claimed chunk of 256 is read, and all once a claim was false.
- **Test.** `ArchiveComparisonTest`.
- **Cost.** For each archive, at a start and daily: 32 bytes a chunk, and one chunk of 256. A copy transfers its chunk three times instead of twice.
