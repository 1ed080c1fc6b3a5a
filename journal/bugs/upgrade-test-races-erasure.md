# `UpgradeTest` sometimes counted one event too many

- **Found by** a run of the full test suite on a busy machine.
- **How it showed.** The room of the format 3 fixture had 1,516 events, not 1,515.
- **Cause.** The test was wrong. About a second after its first start, the server confirms a stored redaction with an erasure event, as 0.4.0 does, and the test raced that.
- **Fix.** If the tips have changed, the test requires exactly one further event, which is an erasure, the old tips, and the same state.
- **Test.** `UpgradeTest.dataOfAnEarlierReleaseOpensWhole`, also run with a pause of 3 s before that check.
- **Cost.** None.
