# A repeated head blocked all erasure on a restored origin

Found by a tester who reviewed the fixes. A banned origin was restored from a backup. Its import reported a missing event, and it signed no proof.

## Cause

A bundle for a removed server repeated that server's former heads among its own. The recipient had lost one and could not read it, so it waited for it.

## Fix

The repeated heads moved to the [removal record](bug-removal-bundle-erases-before-demotion.md). They only say what the writer holds.

## Test

`ErasureEvidenceTest.restoredOriginNeedsNoEventThatItLostAndMayNotRead`.

## Cost

An earlier release ignores the repeated heads, so with a concurrent power event it signs only over a link.

By reading, the heads of a truncated bundle that the recipient may no longer read still delay it for up to 7 days.
