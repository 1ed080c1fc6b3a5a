# A repeated request discarded the lost ignored users

- **Found by** the tester of data losses.
- **How it showed.** After a restore in a split, a client sent the same list twice. The entries of the lost version did not return.
- **Cause.** A list that equals this disk's counted as the removal of all lost entries, also when the same request had just written it.
- **Fix.** That rule applies only to a row without recorded edits.
- **Test.** `SettingsMergeTest.repeatedWriteKeepsTheLostSettings`.
- **Cost.** None.
