# Sliding sync on the engine of /sync

## Problem

Element X refuses a server without MSC4186. An initial `/sync` of 3,000 rooms takes five responses of 450 kB. The guarantees of `/sync` after heals, redactions and restores took many fixes, which a second reader would have to repeat.

## Decision

Both APIs use one long poll, one `SyncBatch` and one `RoomDelta`. A `SyncExchange` only selects rooms and encodes. The sync token says what a client may hold; a connection adds which rooms it was sent, under which configuration. A room that changes outside the ranges stays pending in the token.

| Connection state | Verdict |
|---|---|
| Stored | Not built. It costs a write for each response, and a restore rolls it back anyway |
| In memory, and a plain initial response after `M_UNKNOWN_POS` | Not built. matrix-js-sdk keeps its timelines then, so it would go on showing redacted text |
| In memory, with the sync token in `pos` | Chosen. The refused `pos` seeds the next connection. No new stored state |
| Accept any `pos` without an error | Not built. matrix-js-sdk repeats its subscriptions only after a 400 |

The proposal limits every timeline to `timeline_limit`. Weft pages up to 1,000 events instead, as for a partial `/sync`, because matrix-js-sdk hides the gap before a limited timeline.

Invites sort last and ignore the ranges, so that a flood of them displaces no joined room. `e2ee` has its own cursor: with the one of `/sync`, a connection without `to_device` would have deleted room keys unread.

## What failed

- **The newest window after an expiry.** 200 random runs with restarts and restores passed, but the real SDK did not show a message after a heal. Its code takes every event before one that it knows for old history. A resent window now ends at the client's cursor, and the rest follows in pages. Synthetic redactions follow a resent window for the same reason.
- **Ordering by the change number**, which a receipt raises too. The order now follows appends; after a restart it starts from the change numbers.
- **Opening every room to list it.** The first request took 2.0–2.2 s with 3,000 rooms. About half was four store scans for each room's view, and a sixth read create events for `not_room_types`. Subscriptions now need no view, and room types are a table: 0.4–0.7 s after a start, and 1.6 s in one run of the first sync ever. The two changes were measured only together. Later requests take 20–52 ms.

## The first request

A wall-clock profile of the first request of a process had 169 samples of the event loop. Two items could go:

| Change | Samples before; after |
|---|---|
| Rows of `USER_ROOMS` for the rooms that are not shown are written a second later | 56; 0 |
| `WorkQueue` reuses an idle catch-up state for 10 ms. Computing it visits every room | 13–40; not profiled again |

Alternating runs at a load average of 34 to 78: 320, 332 and 1,156 ms before, and 225, 374 and 157 ms after; one further run took 119 ms. Five seconds after a restart there was no gain: 233–320 against 246–309 ms.
**The target of 100 ms is missed for this one request.** The rest is code that runs for the first time: the index of memberships, the scan of all rooms for the user, and the first 20 windows. Right after a start it also competes with the start's own passes over all rooms.

### A CPU profile after a restart

The profile had 1,835 samples of the event loop. The table has the samples of each change, and the median CPU time of that thread for the request,
6 s after a restart, at a load average of 70 to 100. Single runs varied by 20%.

| Change, cumulative | Samples before; after | CPU, ms | Kept |
|---|---|---|---|
| None | | 182 (eight runs) | |
| `getCatchUpState` visits no room unless a stream has buffered bytes or a gap pack is recent | 294; 0 | Measured only with the next row | Yes |
| `MembershipIndex` decodes only member events | 113; 45 | 131 (eight runs) | Yes |
| `TrainingRun` lists 100 rooms ten times, instead of one room once | | 140 (seven runs) | No |

In the five runs of each version that ran at the same time, the medians were closer: 143, 134 and 140 ms. Right after a restart there was no gain.

**Wrong guess.** More training does not remove the cold code: the compiler thread still ran for about 100 ms during the request. Probably the JVM compiles a
trained method only once its class is initialized, and the request is what initializes it. Running a sync at each start would only move that cost.

**The target is still missed**, at 98–132 ms. Of the remaining samples, 42% read the 20 rooms, mostly in the interpreter, and 33% are the passes over the user's
3,000 rooms in memory. The profile showed no store read for a room outside the window. Right after a start, `LostChangeNotifier` and `EncryptedRooms` visit every
room too, and a full collection of 170–230 ms fell into the request in a quarter of the runs.
