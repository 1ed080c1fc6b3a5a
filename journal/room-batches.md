# Room batches: small rooms through homes

[The specification](../docs/spec/room-batches.md) has the rules.

## Problem

Two camps that were never online together could not chat. A contact also cost a handshake for each peer: in a simulation of 80 camps with 3,000 direct chats, a camp with almost nothing to exchange sent 142 kB, of which 1 kB were events.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Which queue? | A payload type in the queue of room keys; a second queue | A second one. The first is copied to the server log and retained for 14 days, which would triple the upload and keep erased text. Homes treat both alike |
| What does the origin store? | References into the log; the encoded payload | The payload. An erasure or a removal voids the whole queue, and one path rebuilds it. A queue in memory failed on paper: a camp that restarts before each contact could never map a receipt to its events |
| How does a peer's state stay right? | Stored heads of each peer; hints and a comparison | Hints. Tips follow every start, and a server that lacks a tip requests the rest. No stored value must survive a restore |
| Whose events? | All that the peer may lack; only the own | The own. Others' events cost a second upload, so they go only on request, after tips and 15 s |
| One upload for several members | Bodies with reference counts at the home; a cache on the upload link | The cache. Each stored batch stays self-contained, so quotas, copies and expiry needed no change |
| Who dials if homes fail? | The room's child, as before; the end with unacknowledged batches | The latter. An idle pair then sends nothing |

## Measurements

Simulated, without server logs. The shared scenarios have 16 hub servers and 80 camps on 64 to 256 kbit/s. Single runs; the variants between the first and last row differ in their waits too.

| Variant | `many-camps`, s | With `--scale 0.33`, s | Quiet contact: mean; largest upload, kB |
|---|---|---|---|
| Before | 47 | 94 (earlier measurement) | 142; 221 |
| Batches in place of dials | | 102 | 26; 211 |
| Returning servers leave a seed at a camp alone | | 57 | |
| Live packs; statuses and receipts share compressed packets | 37 | 52 | |
| A delivery window three times as large; homes dialed without a probe; 15 s for a returning destination | | 49, 53 | 17; 33 |
| **As released:** only rooms whose servers are all alone at camps | 34 | 62 | 53; 82 |

The last row misses the 60 s and the 40 kB, because a camp dials its 13 or so peers at the hub again. The next section has the reason.

Before that last change, at a third of the rates the slowest uplink is full throughout: of a mean 105 kB, 63 are batches for 44 kB of events, 16 headers and acknowledgements, 10 dials and handshakes, and 7 statuses and receipts.

A contact of 10 s on 64 kbit/s and 700 ms leaves 29 to 34 kB at a home, of the 56 that the link carries after the first 3 s. Five handshakes and the offer take the first 4 s of a resumed upload, and the last batch is cut off.

## Which rooms

The first rule was tuned on sparse chats alone. `scenarios/camps.json` has 40 messages a second, camps of up to three servers that cannot reach each other, and most rooms with a member at the hub. Simulated with seed 702, one run each:

| Batches are used | Heal, s | Mailbox bytes for each link and direction, kB |
|---|---|---|
| Never | 117 | 0 |
| For any pair with a camp, also on a connection outside the tree | 294 | 2,184 |
| In rooms of two servers, and rooms of camps alone | 177 | 269 |
| In rooms of camps alone, and never on a connection | 163 | 197 |
| The same, paused while a gap is sent; or sent or received | 141; 132 | 162; 144 |
| In rooms without a camp of several servers, and never on a connection | 137 | 130 |
| **In rooms whose servers are all alone at camps** | 117 | Under 3 |

A live event costs about 700 bytes for each member in a batch, with its statuses and receipt, and batches precede gaps on the link. Part of the loss is real work: without batches, the rooms of camps that cannot reach each other are neither delivered nor awaited.
To widen the rule, batches must first take their turn in the link scheduler, a busy pair must change to a connection, and a site must share one batch.

## What failed

| First version | Effect | Change |
|---|---|---|
| A large gap waited for a failed dial in this contact | In a heal that takes 7 s, so a contact of 10 s uploaded nothing | Batches start at once, and the dial runs beside them |
| The server log yielded for 30 s after its last write | After an outage it took the first 4 s of each contact, for two copies of the same events | It yields for 30 s of contact, and a receipt drops its copies |
| The second home's turn began after the first one's silence | With a dropping home, two contacts of 10 s never reached it | It begins at once for batches from an earlier contact |
| An undialed member counted as absent everywhere | Its files were never requested, and a failure from the own outage stood for ever | Files dial on demand, and a slow probe ends stale failures |
| A wiped camp acknowledged what it skipped | The sender saw "Delivered" | It answers that it lacks the room |

## Not built

- A wiped camp gets its rooms back only over a connection or in a bundle. It could announce its loss to the servers that its log names, and each would answer with a `RoomProof` and a repair from empty heads.
- After a start, a camp dials as before until each peer has shown the feature. A stored flag would save that.
- While a member stays away, the server log still uploads two copies of the unconfirmed events when the link is idle, and after a day the whole room.
- A busy pair never changes to a connection, although that is cheaper after about ten batches.
- No heal with batches has been timed on real servers.
- The random simulations run without a mailbox, and so without batches.
