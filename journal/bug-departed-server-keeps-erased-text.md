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

## Not closed

No notice is sent in a bundle, after the recipient's restore, or for an erasure event that an earlier release stored. `ProofNoticeTest` has an expected failure for each.
