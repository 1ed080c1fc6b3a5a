# A source that left and stopped blocked an erasure

Found by an independent review of the fixes. A moderator redacted and left, and their server stopped before it had stated its heads. The origin did not erase, not even after a ban.

## Cause

Only a local user's removal of a join ended the wait for a source.

## Fix

The source's own leave is evidence if it follows the redaction, because it follows all that the source held. That does not apply while the source has shown further events, since it may have rejoined. A local ban counts also if it ends no join.

## Test

`ErasureEvidenceTest.sourceThatLeavesAndStopsBlocksNoErasure` and `localBanOfASourceThatWasKickedEndsTheWait`; `InterruptedErasureTest` has the rejoin.

## Cost

A trailing byte in the row of an incomplete transfer. A source that another server has removed still delays the erasure for 7 days, because the missing events may cancel that removal
(`ErasureEvidenceTest.removalOfALostSourceByAnotherServerEndsTheWait`, expected to fail). A new redaction ends that wait (`newRedactionEndsTheWaitForARemovedSource`).
