# After a restore or wipe, a lazily loading client kept banned users as joined

Found by the record check. A client with `lazy_load_members` got a window without the bans and leaves that it had missed.

## Cause

A token that lost its cursor has an empty state cursor, and so has the token of a client that is new to the room. The server read both as "the client holds nothing".
The same mistake hid dropped keys, redactions and invites, and affected a rejoin, after which a token has no cursor either.

The tests missed it because `RestoreTest` used one gapless client that applies repeated events, and the random `ConvergenceTest` had no restores. Its client also discarded its state at a rejoin, which real clients do not.

## Fix

`RoomUpdate` gets a position below which the client may hold anything: the whole log after a loss of data, and the log at the token after a rejoin (`EarlierJoins`). Such a client gets

- all members, and a removal for each key that an event set and the state lacks;
- the winners of a page or window again in the next response's `state`;
- a synthetic redaction for each redaction that it skips.

A room is replayed if any returned join may be known to the client, not only the latest.

Clearing this mode when a recovery ends was considered. The server cannot know that all lost events are back, so the token keeps it.

## Tests

`ResumedClientPropertyTest` runs random splits, restores, wipes, leaves and rejoins against gapless, lazy, `state_after` and deduplicating clients. `ResumedClientTest` has the single cases.
A run of 1,500 seeds found two more cases: a concurrent removal, or a profile change, moved the end of the earlier join past redactions that the client lacked.
`SyncClient` now keeps its state across a rejoin, in all tests.

## Cost

- After a loss, each state event is sent twice to a client until its next initial sync, in one more response.
- A rejoin sends all members to a lazily loading client, and repeats the synthetic redactions of events that it may hold.
- A first window after the token scans the room's state events once for an earlier join.
