# Backward pages skipped what followed the backup

Found by independent testing of the [fix for forward pages](forward-pages-skip-after-restore.md), which caused it. That fix lowered a token's bound to the part of the log that survived the restore.
As an upper bound, that excluded every event that had returned since.

**Fix.** An upper bound beyond that part is dropped, in `/messages`, `/relations`, `/threads` and `/members`.

**Test.** `ResumedClientTest.backwardPagesSkipNothingAfterARestore`. **Cost.** Such pages can repeat late events that `/sync` delivered.
