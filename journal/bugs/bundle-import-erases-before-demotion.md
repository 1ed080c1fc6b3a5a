# An origin erased while it imported the bundle that held the demotion

Found by an independent review of the erasure fixes. The import took 9 s, and the origin confirmed the redactions of the first pack after 2 s.
A truncated bundle had the same effect. Only streams counted as pending events, although a bundle names the writer's heads before its packs.

The import now stores the missing heads as an [incomplete transfer](slow-link-erases-before-demotion.md), which has the cost.
The test is `IncompleteRoomErasureTest.originAwaitsTheRestOfATruncatedBundle`.
