# A camp's downlink beside its full uplink

## Problem

Real `camps` healed in 141 s for a flow floor of 71 (`--concurrent-fills --no-checker`). Packet headers, captured at the link emulator, showed two faults:

- Full uplinks dropped up to a third of the offered bytes. Their queues held 0.8 s and more, for a target of 0.2 s.
- Downlinks carried 25 to 35% of their rate for as long as their uplink was full. The last room arrived over such a downlink.

| Uplink of 128 kbit/s, 140 s | kB |
|---|---|
| One copy of the gap | 1,064 |
| Other payload: live events, duplicates, control, handshakes, TLS | 453 |
| TCP's acknowledgements | 278 |
| Headers; dials; needless retransmissions | 149; 10; 3 |

A trace of the window's samples gave the causes:

1. A connection that opens into a standing queue cannot attribute that delay, and up to a round trip of it was ignored.
2. Each server had a window of about three packets to each remote site, all on one uplink.
3. TCP's round trip, which bounds a sample after a loss, includes the uplink's queue.
4. The socket's probe and its thin window held granted bytes for seconds, anew on each connection.

## Steps

One run each, on a host with a load average of 10 to 120. Rows are cumulative, so **the gain of each rule alone is not known**.
*Mini* is `camps` cut to a hub of 8 and its four thinnest camps, with a floor of 49 s on real servers and 45 s simulated. It was used for tuning.

| Step | Real mini, s | Its downlinks' drops in 60 s, MB | Simulated mini, s |
|---|---|---|---|
| Before | 98 | about 0.1 | 82 |
| The four causes removed; a connection with a late grant yields | 88 | 3.7 | 72 |
| The window is limited by the delivered bytes | 100 | 1.8 | 73 |
| A sample behind a loss holds the window | 117 | 2.9 | 68 |
| A wait of over two round trips halves it; slower growth near the target; background frames; the range fetcher's fix of duplicates | 84 | 0.4 | 72 |
| Grants of up to four packets in small windows; twice the step upward | | | 66 |

The two runs of 100 s and more ended with one uplink that carried far more than its gap. In the simulator that was events of the hub, which a camp sent back.

The last step's grants took generated camps 21, 26, 29 and 31 from 39, 160, 38 and 64 s to 35, 126, 35 and 61, but 24 and 30 from 59 and 129 s to 76 and 134.

## Results

The new builds include the range fetcher, relays for blocked pairs and the ranking of unlabeled hubs.

| Heal, s (`alert` rooms) | Floor | Before | After |
|---|---|---|---|
| Real `camps` | 71 | 141 (20) | 126 (36), 126 (37); an intermediate build 147 |
| Real `camps`, seed 8817 | 79 | 170 (16), with unknown options | 153 (16); that build 220 |
| Simulated `camps` | 62 | 103 | 97 |
| Generated camps 21 to 32, before the last step | | 47, 45, 34, 101, 24, over 300, 29, 22, 39, 154, 82, 81 | 39, 24, 27, 59, 25, 160, 24, 23, 38, 129, 64, 58 |
| 16 kbit/s, seeds 1, 2, 3 and 8, likewise | 80 | 118, 108, 147, 138 | 130, 140, 139, 142 |
| 3 + 3 servers: 10 Mbit/s; 2 and 10 Mbit/s at 1% loss, likewise | | 13.8; 27.1, 14.8 | 13.1; 25.9, 15.4 |

The targets of 105 s and 20 s are missed. The later `alert` rooms were not traced; [relays](blocked-pairs.md) delayed them similarly in the simulator.
The thinnest uplink is now full until the end, and the gap is about 55% of its bytes.

The final window, with those other changes, on new seeds and without a run of an earlier build:

| `scenario sweep` | Networks | Break P4 | Within 10 s + 1.25 × the flow floor |
|---|---|---|---|
| `--camps --seeds 101-130` | 29 | 5: seeds 103, 108, 115, 122 and 126 | 15 |
| `--seeds 5001-5030 --max-servers 60` | 19 | 0 | 14 |

Seed 127 is not counted: the generator draws a fill for a camp that is in no room of that class, and the run fails before its heal.

## Acknowledgements

After a pause, Linux acknowledges each packet. Clearing `TCP_QUICKACK` after each full packet took the uplinks' acknowledgements in the first 100 s of `camps` from 1,702 to 1,489 kB, and the heal from 126 to 126 s.
That run also gave equal turns to all gaps above 8 kB. That alone changed neither the acknowledgements nor the time of mini (401 to 407 kB, 84 to 83 s), and was not kept.

## Not built

| Design | Why |
|---|---|
| One exchange of heads for each peer | All control messages are 3 to 5% of a full uplink in `camps`, where 540 of 560 rooms differ. `Subscribe` is 1.5% |
| Short origin keys in heads | An estimated 1% |
| Files under grants | They yield to a queue of 80 ms, and so also to the gaps of other servers. With grants they would take an equal share |
| The mailbox and receipts under grants | Room keys must precede events. Receipts are limited to 5% of 16 kbit/s |

## What failed

- **Subtracting the uplink's queue from TCP's round trip.** That value is read before the burst suffers, and arrives behind it. It showed an empty link while grants took 15 s, and a window grew to 12 times the link's capacity.
- **Every bulk write of the server log under a grant.** A write of 16 kB measured its own length as a queue, and uploads fell below a third of their required rate.
- **A wrong guess:** that retransmissions made real uplinks carry more than simulated ones. Dropped packets never cross the link.

## What remains

In generated networks, three servers behind 60 to 90 kbit/s open 35 to 60 connections, half of them to other camps. Handshakes, dials, headers and acknowledgements then exceed the gap. Only fewer connections can change that. [camp-uplinks.md](camp-uplinks.md) continues this.
