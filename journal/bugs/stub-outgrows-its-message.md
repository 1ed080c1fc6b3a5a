# A stub could be larger than the message that it replaced

- **Found by** a reading of the code; the simulator confirmed it.
- **How it showed.** A message of 64 KB with numbers in `m.mentions` left a stub of 160 KB. Such stubs are inside their segment, which is loaded as a whole, so one user could make a segment of 41 MB (computed).
- **Cause.** A stub keeps the relation and the mentions without a limit, and serializes their numbers again.
- **Fix.** A message whose summary exceeds the limit on a text inside a segment is not evicted.
- **Test.** `StorageGrowthTest.messageWithALongSummaryIsNotEvicted`.
- **Cost.** Such messages stay on the disk. Existing stubs are unchanged.
