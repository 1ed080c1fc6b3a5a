# The bytes of control messages

## Problem

`scripts/link-usage.py` showed control messages at 19% of a 16 kbit/s link in a heal, as much as the gap, and at 1.35 MB on the uplinks of `camps`,
beside a gap of 5 MB. `Announce` and `Subscribe` were 65 to 80% of that. Both consist of 32-byte values: a room ID, origin keys and event IDs.

## Results

Simulated `narrowband-12`, seeds 7 to 12, on which nothing was tuned. At 16 kbit/s it has 3,000 events a side, as in `NarrowbandTest`. A run ends at 300 s.
Bytes are the mean of a heal, both directions.

| Variant | Heal at 16 kbit/s, s | Mean | Control, kB | Share | Heal at 32 kbit/s, s | Control, kB |
|---|---|---|---|---|---|---|
| Single frames | 201, 276, over 300, 176, over 300, 261 | over 252 | 189 | 19% | 74–84, mean 78 | 76 |
| Batches | 136, 156, 213, 138, 259, 167 | 178 | 70 | 10% | 69–90, mean 78 | 40 |
| Batches and short IDs | 122, 139, 158, 166, 229, 135 | 158 | 46 | 7% | 68–76, mean 71 | 26 |
| Emulation: each batch takes one byte | 116, 159, 135, 113, 230, 126 | 146 | | | 67–98, mean 74 | |

Short IDs gain nothing without batches. Seeds 1 to 6, before `Hello` was batched and new peers' features were predicted, gave means of 254, 241 and 203 s,
so six runs give only the rough size of a gain in time. The bytes repeat well.

In one run each of simulated `camps`, the uplinks' control bytes were 1,354, 689 and 471 kB, and the heals 142, 115 and 129 s. Duplicates of the gap varied by more than the second step saves.

Those runs precede the link scheduler. With it, on seeds 13 to 18, both steps together take the heal at 16 kbit/s from 142–232 s to 116–127 s, and at 32 kbit/s from 82–99 s to 71–86 s.

Real servers did not confirm the gain in time. Without the link scheduler, one run each at 32 kbit/s took 249 s before and 240 s after, against 71 to 78 s simulated, and the link carried 1.97 and 1.86 MB
instead of 0.6. Those further bytes were not analyzed.

Two servers that reconnect with 40 equal rooms exchange 295 IP bytes a room instead of 664, with the handshake and 25 s of upkeep. Rooms with more origins or a gap cost more.

## Batches

| Option | Verdict |
|---|---|
| A table of 32-byte values | Not built. Each message type would have to mark its IDs, and member hashes, chain lengths and digests would stay whole |
| One DEFLATE stream for each direction | Not built. It holds 300 kB for each connection, and cannot cite what the peer has named |
| DEFLATE of each batch, with both directions' history as its dictionary | Chosen. It knows no message format, and a connection holds about 50 kB |

Loading a full dictionary makes a batch cost 115 µs to encode and 6 µs to decode, on a loaded machine. So a LAN has no batches. A peer that provokes a response
already pays 4 units of its budget for each byte, and a batch has at least 32 unless it acknowledges a window.

Batches cross in flight, so each states how much of the peer's history it has seen, and the peer retains its history from there. A peer that never acknowledges
holds 1 MiB, and then gets single frames. Padding limits the expansion to 16 times, and the number of messages to what single frames allow.

The layer lies beneath the node and the lab's hostile servers, which therefore see single frames. `Connection` counts uncompressed bytes.

A wrong guess: the features of the previous connection seemed enough for the first flight. Many connections of a heal are first contacts. With the prediction from other peers,
`Subscribe` fell from 10.4 to 7.9 kB, on different seeds. The feature names in the dictionary took `Hello` from 13 to 4.4 kB.

## Short IDs

A new event ID is incompressible, and the reader of a tip or head only looks it up.

- A plain prefix is unsafe. An origin finds two events with one 8-byte prefix in 2³² hashes, and two honest servers would then regard different branches as equal.
- Origin and sequence need an index that the room lacks, and are ambiguous after a fork.
- Chosen: the 5 bytes that the ID index needs, and 4 bytes of a salted hash. The look-up tests every event with that prefix. A prepared collision of prefixes passes with a probability of 2⁻³² for each connection.

The salt is inside each short ID, where DEFLATE removes it with the padding. No message format changed, and a stored short ID outlasts its connection.
`Room.findPosition` does not resolve short IDs, so a pack cannot cite one.

## A summary for each peer: not built

One exchange could find the rooms that differ, so that equal rooms are never named. The emulation above bounds its gain in bytes on that network: 8% of the heal at 16 kbit/s,
within the variation between seeds, and nothing at 32 kbit/s. It would add a round trip before each differing room's subscription, which now leaves in the first flight.
It may still pay between two servers that share thousands of mostly equal rooms, which was not measured.

## What remains

Of 637 kB at 16 kbit/s, headers take 142, TCP's acknowledgements 91, handshakes 63 and dials 42. Control messages, handshakes and dials are thus 24% of the link, against a target of 15%.
A lone announcement of about 25 bytes causes about 260 more: its packet, a `Pong` and two acknowledgements. The number of packets and connections is now the cost.

## A dial count that depended on the seed

`ConnectionPlannerTest.failuresFromASplitCauseNoProbesOfTheReturnedMembers` failed with batches, at 53 dials for a limit of 40. Without them, ten seeds gave 30 to 52.
Optional dials resumed 3 s after a heal began, while the requests for members that had just returned were still leased. A pause of 4 s for searches gave 12 to 45, and one of 6 s gives 9 to 14.
