# An older bundle ended the wait for a partly stored stream

Found by an independent review of recent fixes. A link failed after it had delivered a moderator's redactions, and before the demotion that canceled them.
The origin then imported a bundle that the same source had written before the demotion, and erased the messages on all servers.

## Cause

A cut stream left only a flag. A bundle's heads became the transfer's missing heads, and their arrival ended it, whatever the stream had announced.

## Fix

`IncompleteTransfers` stores the room's length and the stream's pending count. A bundle ends the backlog only if the past of its heads has that many events from that position on.
The source's log only grows, so an older bundle has fewer. Clocks were not used, because a bundle and a link share none.
Until then the transfer also holds back redactions from other sources.

## Test

`IncompleteRoomErasureTest.onlyABundleWithTheWholeBacklogEndsAPartialStream`, in which the late bundle lacks one event. No earlier test combined a cut stream with a bundle.

## Cost

A transfer's row is written with each pack of a backlog, and the check reads the log once from the stored position.
If the stream counted events that another source had already delivered, or an origin has forked, a newer bundle may not suffice. Later bundles, the link or the timeout of 7 days then end the wait.

## Still open

A live pack states no backlog, and a redaction that an earlier release stored has no source. For those, a late bundle is still evidence if no stream has announced more.
In both cases no peer has told the origin of the demotion ([erasure.md](../../docs/spec/erasure.md#quarantine)).
`IncompleteRoomErasureTest.lateBundleIsNoEvidenceForARedactionFromALivePack` is expected to fail. Its bundle was written after the live pack, so it does state all that the source held at the delivery. The source learns of the demotion only later.

An origin that took no bundle as evidence for a live pack passed that test. It failed `bundleRoundTripErasesForARedactionFromALivePack`, which has the same pack and bundle without a demotion,
and `ErasureEvidenceTest.bundleWithoutNewEventsIsEvidenceForAnEarlierRedaction`. It was reverted: one round trip must erase a text ([bundles.md](../../docs/spec/bundles.md#contents)),
and the same bundle would still erase it if the live pack had been lost. So this is [the limit of any split](../unavoidable-limits.md#an-origin-erased-before-any-news-of-the-demotion-could-reach-it).
