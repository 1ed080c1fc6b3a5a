# A restore discarded history that a wipe had returned from a member

- **Found by** a test of the fix for [lost stubs](restore-replaces-history-with-lost-stubs.md).
- **How it showed.** After a wipe the server held its whole history. A restore of an earlier backup replaced that by stubs, which got 503 once the archives were lost.
- **Cause.** A member returns only the last signature of each chain in a pack. A stub was replaced only by a row with its own signature.
- **Fix.** The stub gives up its signature, and the log the cut points that needed it. `CutPointPlanner` keeps a chunk's stubs only where the rows between two cut points would exceed a pack.
  It also kept those that a cut point of the open segment needed, although that segment can be stored as one value (`restoreKeepsReturnedHistoryOfAChainThatContinuesInTheOpenSegment`). The head of a chain is never evicted, so the last cut point needs no stub.
  At first the end of a text block was kept too, so the tester of the operator's tools found stubs in every room that had healed once. Such a block now moves into its rows (`restoreKeepsReturnedHistoryThatPrecedesATextBlock`).
  A stub that takes another chunk's key also gives up a signature which that chunk lacks. Before, it kept the flag, so no server could join through it.
- **Test.** `LostChunkTest.restoreKeepsHistoryThatAWipeHasReturnedFromAMember`, `restoreKeepsReturnedHistoryOfTwoServersThatExceedsOnePack`.
- **Cost.** Such a restore deletes the stored packs of that history, and the next start indexes the chunks of the server log again.
