# The change feed

## Problem

The client API's append listeners ran inside the write batch, where an exception aborted the batch. Push needs to see each event once across a crash, and no listener had a cursor.

## Decision

`ChangeFeed` has one synchronous listener, which records the room's version and queues the room. Listeners run in a later task. A consumer stores one log position for each room, in the commit of its own writes.

| Option | Verdict |
|---|---|
| Call listeners only after the disk sync | Not built. Their writes commit after the events anyway, and responses already wait. Only an effect outside the server must wait |
| One change number as a consumer's cursor | Not built. One room's gap of 200,000 events would hold back every other room |
| Store a version only when a token names it | Not built. Each response would need a commit of its own |
| Records for retracted and erased events | Not built. No consumer needs them; `/sync` reads each room's list of retractions |

Late arrivals, the marker of unreported merges and the index of encrypted rooms stay synchronous, because they must change with the events. The listeners in `core` and `federation` cannot use a class of `server`, and stay too.

## Measurements

The feed alone, 8372fe5f against its parent, alternately on a shared 32-core virtual machine with a load average of 25–95:

| | Before | After |
|---|---|---|
| `capacity/live.json`, CPU s in 10 s | 28.7, 25.3, 30.4 | 29.5, 31.6, 30.7 |
| `heal-pair`, s | 0.74, 0.92, 1.16, 1.17, 0.83, 0.66 | 0.87, 0.97, 1.44, 1.11, 1.51, 0.50 |
| Its CPU, s | 2.33, 2.28, 2.39, 1.94, 2.16, 1.95 | 2.06, 2.12, 2.27, 2.86, 2.18, 1.50 |

**The guess that deferring listeners saves CPU was wrong**: no gain is visible, and a small loss is not excluded. Each listener that moved was about one hash look-up.

Flight Recorder on five such servers showed where the time was. Shares of the event loop's Java samples, one run each:

| Change | Before | After |
|---|---|---|
| `OrdinaryContent` in place of parsing each message and matching the push rules: `MessageIndex.addEvent` | 5.0% | 0.7% |
| With it, all of `/sync` | 19.2% | 15.5% |
| A bit set in place of the queues' hash sets: the feed and its listeners | 2.4% | 2.9%; no gain |
