# A server that had left kept the texts that were erased later

A known issue with two expected failures. A server without a joined user may not read later erasure events, so it kept other origins' texts, and served them to its former members.

## Fix

`ProofNotices` indexes the erasure events, and sends their proofs to each server that has left, with a stored cursor for each. The work follows from the room's state, so it also covers
a leave that is concurrent with the erasure. A proof verifies itself, so the recipient trusts nobody. It writes no erasure event until it rejoins, which would cause further notices.
Polling by the departed server was rejected: its list of members becomes stale, and a cursor would tell a banned server how active the room is.

Tests: `ProofNoticeTest`, `ErasureTest.serverThatHasLeftErasesATextThatIsRedactedLater` and `ContestedErasureTest.departedServerErasesTextOfAnotherOrigin`.

## Cost

A table that earlier releases ignore, and the feature `proof-notices`. For each erased event, one message and its answer from the writer and each top-level server to each server that left after
the event. They probe a dead one for good, within the budget for probes. A banned server learns the IDs of erased events that are concurrent with its ban.

## Bundles, restores and upgrades

The first fix sent no notice in four cases, each of which `ProofNoticeTest` now has.

| Case | Fix | Cost |
|---|---|---|
| Only bundles reach the server | Each bundle has all its notices. Bundles have no answer that could shorten the list | About 160 bytes for each erased event, in every bundle |
| It is restored | Its request for its own proofs deletes its cursors | Each such request repeats all notices |
| An earlier release stored the erasure event | One background pass over each log builds the index | One read of all events after the upgrade |
| It is upgraded after the members | The notice stays pending, where it was canceled until the sender's next start | The connection to it stays open |

## Not closed

A restored origin that has left gets no proofs while all members run d310361, which has no message that lists them. It now gets them as soon as a top-level member is upgraded
(`IncompleteRoomErasureTest.departedOriginErasesAgainOnceTheMembersAreUpgraded`). Such a member has proofs only in its packs, so the one remaining way is to download the whole readable history again
after every loss, and to take the proofs from duplicates. That was not built. `departedOriginErasesAgainAfterRecoveryFromEarlierRelease` is expected to fail.
