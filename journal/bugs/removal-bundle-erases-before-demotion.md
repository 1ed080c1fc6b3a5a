# An origin erased on the heads of its own removal

Found by an independent review of the fixes. A bundle's writer regarded the origin as kicked, and sent only the kick's past, without a demotion that it held. A second user had joined on the origin, which then erased for the demoted moderator, on all servers.

## Cause

`IncompleteTransfers` took a bundle's heads as evidence if the origin was joined in its own state. Only the writer's state says whether they are complete.

## Fix

A new bundle record marks the heads of a removal, and they are no evidence. Nor are heads without one of the recipient, which covers an earlier release's bundle with a kick or ban. For a late bundle, see [late-bundle-erases-after-leave.md](late-bundle-erases-after-leave.md).

## Test

`InterruptedErasureTest` missed it because its origin had one user, and each removal either followed the demotion or was canceled by it. It now also draws a second moderator's concurrent kick, a concurrent join, and a source that leaves and rejoins. `ErasureEvidenceTest` has the late bundle.

## Cost

Bundle record 9, which earlier releases skip. Such an origin waits for the writer's next bundle, a link, or 7 days.
