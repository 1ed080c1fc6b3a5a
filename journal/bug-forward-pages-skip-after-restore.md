# Forward pages skip events after a restore

Found by the tester of the sync fixes. Open.

**Cause.** A `/messages` token has log positions but no boot. After a restore, events can return in another order, and those below the token's length count as read. `prev_batch` has the same fault.

**Plan.** Put the boot's ID in the token, and limit its positions as `Boots.limitToken` does for a sync token. This has not been tried.

**Test.** `ResumedClientTest.forwardPagesSkipNothingAfterARestore`, expected to fail.
