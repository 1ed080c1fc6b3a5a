# A lost chunk failed every `weft erase`

- **Found by** the tester of documented caveats.
- **How it showed.** All archives had lost the chunk of a message that was then redacted. `weft erase` asked for a reachable archive from then on, although all were.
- **Cause.** An erasure counted as unfinished until its chunk was fetched and its key deleted.
- **Fix.** It is finished too once every archive has answered that it lacks the chunk. The key stays, and the fetch is repeated every 10 minutes: deleting it would lose the chunk's other messages, which the restore of an archive returns.
- **Test.** `ArchiveLossTest.erasureFinishesIfAllArchivesHaveLostItsChunk` and `restoredArchiveReturnsTheOtherEventsOfALostChunkWithAnErasure`.
- **Cost.** The key can still open the text in an archive's backup, or on an archive that has denied holding it. A row of `ERASED_STUBS` gains a value of one byte.
