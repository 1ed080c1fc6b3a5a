# A repeated head blocked all erasure on a restored origin

Found by an independent review of the fixes. A banned origin was restored from a backup. Its import reported a missing event, and it signed no proof.

## Cause

A bundle for a removed server repeated that server's former heads among its own. The recipient had lost one and could not read it, so it waited for it.

## Fix

The repeated heads moved to the [removal record](removal-bundle-erases-before-demotion.md). They only say what the writer holds.

## Test

`ErasureEvidenceTest.restoredOriginNeedsNoEventThatItLostAndMayNotRead`.

## Cost

An earlier release ignores the repeated heads, so with a concurrent power event it signs only over a link.

The heads of a truncated bundle that the recipient may no longer read still delay it for up to 7 days (`truncatedBundleBlocksNoErasureAfterARemoval`, expected to fail).
They may be a demotion that the requester lacks. Asking the requester whether it holds them would close that, and was not built.
