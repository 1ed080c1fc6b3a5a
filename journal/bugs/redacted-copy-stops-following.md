# A redacted copy no longer followed the old room

- **Found by** the rooms tester.
- **How it showed.** A ban's reason was redacted, and the later unban was never copied. A topic whose redaction a heal canceled returned only in the old room.
- **Cause.** The erasure removed the copy's mark, so it counted as a user's value. Changed redactions did not cause a key's review.
- **Fix.** A copy without the text replaces the old one before that is redacted, and attests it. Keys with such a copy are reviewed at every run.
- **Test.** `UpgradeCopyTest.redactedCopyKeepsFollowing`, `canceledRedactionIsUndone` and `redactionOfACopyReachesTheNextReplacement`.
- **Cost.** One more state event for each redacted copy.
