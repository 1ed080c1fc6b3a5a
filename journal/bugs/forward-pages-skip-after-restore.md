# Forward pages skipped events after a restore

Found by independent testing of the sync fixes.

**Cause.** A `/messages` token had log positions but no boot. After a restore, events can return in another order, and those below the token's length counted as read. `prev_batch` had the same fault.

**Fix.** A token with a position names its boot, and `Boots.getSharedLength` limits its positions as for a sync token.

**Tests.** `ResumedClientTest.forwardPagesSkipNothingAfterARestore`, and the cases for a wipe and a restart.

**Cost.** 14 characters in each such token. Pages repeat the events that a restore lost. Tokens of d310361 still work, without this protection.
