# Retention

`m.room.retention` was accepted and ignored. It must lose no unread message in a split or to a wrong clock, and a policy that a heal cancels must have destroyed nothing.

## Hiding

A log is in order of arrival, so the expired messages are a prefix of it, and one comparison in `ReadAccess.canSee` hides them from every reader, files included. Fast paths ask `canSeeAllFrom(position)`, so recent pages keep them.
The prefix comes from marks of running time. They are timers of the erasure quarantine's clock, so no second clock exists.

| Option, not chosen | Fault |
|---|---|
| The event's timestamp | A sender's clock or a split of a lifetime hides a message on arrival |
| The wall clock at arrival | A server without a battery jumps by decades |
| A mark at every 256th position | A quiet room never expires |

## Deleting

| Option | Bytes for each message | Verdict |
|---|---|---|
| Each server drops the text by itself | Saves the text | No later joiner could verify the room |
| One proof for a prefix of a chain | A 32-byte hash in place of a text that compresses to about 30, so it saves nothing either | Not built. It needs a new, final form of proof, only in the newest room version. A restored origin reuses sequences, so the proof would also cover new messages on the fork |
| The existing proof for each event | 130 more on each link; 227 on each disk in place of the text | **Chosen.** It has no new format, works in all versions, and earlier releases and departed servers apply it |

These sizes are computed from the encodings. On two real servers, 2,000 random texts of 60 characters took 356 bytes each before their erasure and 686 after it, mirror included; those of 1,000 took 2,261 and 683.
The hash and the two copies of the proof alone exceed a short message, so no deletion of indexes or packs makes its erasure a gain. Retention is therefore for privacy and for files, and [eviction](eviction.md) is for space.

The quarantine alone would let an origin erase a message in the second after a heal, before the returning server's users could read it. So the short wait needs a lifetime of contact with all members.
A dead member would then block erasure for ever, hence the timeout of 30 days.

## After a rebuild

A mark names a length of the log, and an import assigns new positions, so a rebuild restarted every lifetime.

| A salvaged mark names | Fault |
|---|---|
| Its last event | A new message that a member delivers during the import lies before that event, and would expire unread |
| Its length and a digest of the IDs | Any member that delivers concurrent events in another order voids it |
| **The tips of its prefix** | Chosen. The new mark covers the longest prefix of their ancestors, so it can only be too short |

It stores an age and no start, because the new store has another clock. Marks whose ages differ by under 1/64 are merged.

## What expired in another log

A prefix describes expiry only in the log whose arrivals it measured. An import after a rebuild, and a join, produce another order.

| The expired set is named by | Fault |
|---|---|
| Its last event, and every position before that | Hides the messages that users sent during a gap, and nothing until that event returns |
| Its tips and their ancestors | A running client reads the messages of each pack that arrives before the tips |
| The sequence of each origin | An origin reuses sequences after a loss, so its new messages are hidden |
| **The sequence and the latest timestamp of each origin** | Chosen. It holds for each event as it arrives. The first own event that a clock step puts within both bounds is recorded, and exempts its branch |

A joining server takes the sequences from a member and the timestamp from its own clock. With timestamps alone, a clock that is a day ahead would hide a day of history; with the member's word alone, a hostile member could.
Erasure uses neither: only an origin's own running time.
