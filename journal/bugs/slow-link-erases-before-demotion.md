# An origin erased in the middle of a transfer that ended with the demotion

Found by an independent review of the erasure fixes. On a link of 256 kbit/s an origin received a demoted moderator's redactions, and the demotion 45 s later.
It erased the messages after about 22 s, for all servers.

## Cause

The origin ignored pending events after 20 s, unless a fast catch-up was running. Its only knowledge of missing events was a count in its open streams, which a broken
contact or a restart reset, and which a [bundle](bundle-import-erases-before-demotion.md) never set. The earlier tests healed over fast links, within the delay of 2 s.

## Fix

`IncompleteTransfers` stores each stream or bundle of which a room holds only a part, in the batch of its pack. The entry ends when the stream has caught up, or the room
holds the source's heads. `ConfirmationGate` has the one condition for confirming, requesting and signing: no such entry of a member, no pending events, and no uncompared server after a loss.
A confirmation also waits for tips that were announced before its delay ended.

That was not enough in the first test. After a short cut the redaction arrived as a live event on the old connection, and a live pack states no backlog. So the origin
now also asks the peer that delivered the redaction for its heads. Counting events was rejected, because those of another source would fill the count.
Asking at once for the heads of every stream that ended early made a fork flood on a slow link converge late, so that waits 60 s unless an erasure needs it.

## Tests

`IncompleteRoomErasureTest`: a slow transfer, with a cut or a restart, and with and without a demotion.

## Cost

One exchange of heads for a moderator's redactions, and for each stream that ends early. A source that disappears in mid-transfer, or a hostile member that claims events, postpones
erasures for moderators' redactions in that room until it is removed, or for 7 days of running time. The text is hidden meanwhile, and `weft erase` lists it.
There is a new table, which earlier releases ignore, and no new message.

## Not closed

A relay whose own source broke off reports no gap, so a server behind it confirms. The repair of revocations, which can be undone, still waits only 20 s for a claimed backlog.
