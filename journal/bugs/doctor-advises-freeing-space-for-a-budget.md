# `weft doctor` advises to free space while the budget suspends the mirror

- **Found by** a tester of the operator's tools, with 70 GB free.
- **Cause.** The advice was one fixed sentence.
- **Fix.** It names the budget if that has suspended the mirror, and the space that is lacking, if any.
- **Test.** `DiskBudgetTest.mirrorYieldsToTheBudgetAndReturnsWithALargerOne`.
- **Cost.** None.
