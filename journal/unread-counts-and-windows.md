# Unread counts and windows

## Problem

A count scanned the last 256 events and then travelled in the token. So 3,002 unread messages showed as 256, and a redaction never lowered it. A client that
skips 200,000 events needs their count, and the redactions among them, without reading them.

## Counts

[unread-segments.md](unread-segments.md) has since replaced how a user's count uses these blocks.

The rejected options were not built.

| Option | Verdict |
|---|---|
| A counter for each user, updated at each append | Adds users × events to a heal |
| Rendered chunks, which had a count | Any redaction in the room invalidates all of them |
| **A bitmap of the messages in each 1,024 events, built on demand and stored** | Chosen. A redaction discards one block, and a seal all |

The first reader of a gap builds its blocks. Loop CPU of `SyncBenchmark gap 1 zstd` in seconds, in alternating runs on a busy machine. The new
side also has the bundled aggregations, which were not measured apart.

| Indexing | Before | After |
|---|---|---|
| Every event through the view rules | 0.70, 0.66, 0.56 | 0.66, 0.92, 0.97 |
| **Flat remote messages without a copy of their content** | 0.96, 0.89, 0.94, 0.84 | 0.99, 0.97, 1.09, 1.05 |

A receipt was a log position. After a heal the last event of a window can have a lower position than late events that precede it, which stayed unread. Using
the history order alone would mark every late event as read before it arrived. So a receipt covers its log prefix, and its predecessors in the order as far as that was indexed at the time.

### Blocks with own messages

After a restart, an initial `/sync` of 4,000,000 events took 1.15 s for one of their senders, and 0.3 s for a member on another server. Without a receipt a count starts
at the join, and a block with an own message was counted position by position. Loop CPU in ms for 1,000,000 messages of four local senders, in alternating runs:

| Change | Three runs | Kept |
|---|---|---|
| None | 232, 190, 245 | |
| A decoded block allocates its maps at their final size | 234, 193, 202 | No |
| **In a block without threads, the count skips to the user's last message** | 123, 150, 111 | Yes |
| Both | 121, 103, 95 | No: the difference is within the variation |

The count still decodes every block since the join, because any of them may hold an unread thread. The case of 4,000,000 events was not measured again.

## Windows

matrix-js-sdk ignores `limited` if it knows one event of the batch. After a heal the end of the order often has events of the client's own side.

| Window | Verdict |
|---|---|
| The last events of the order | The SDK would never request the skipped ones |
| The last events that are new to the client | Paging back would miss the known events among them |
| **The end of the order, back to the last known event** | Chosen. It can be empty, and the client then pages back |

`WEFT_TEST_LATE_EVENT_COUNT=200000 python3 -m unittest test_sync -k js_sdk` in `interop/`, with short messages of one sender and a 1 Mbit/s proxy: the SDK showed the
newest message 0.06 s after a poll at intervals of 0.1 s found it on the server, with 1,227 bytes. A second run took 1,659 bytes. The SDK sets
`timeline.limit` only in its initial sync, so it needs `lazyLoadMembers` to skip ahead.
