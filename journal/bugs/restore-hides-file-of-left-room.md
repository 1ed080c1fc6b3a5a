# After a restore, a former member got 404 for a cached file

- **Found by** the recovery tester, on real servers.
- **How it showed.** The message followed the backup, and the user had left. The file was still in the cache.
- **Cause.** `MEDIA_CITATIONS` names positions, so its verifications were dropped. No member repeats them for a server that has left.
- **Fix.** `CitationSalvage` keeps them by event ID until the citation is verified again.
- **Test.** `DataLossParityTest.answersOutlastTheLoss`.
- **Cost.** A restore or a rebuild holds the verified citations in the heap, about 100 bytes each.
