# Homes: store and forward between camps

[The specification](../docs/spec/mailbox.md#homes) has the rules.

## Problem

Two camps whose uplinks are up at different hours never exchanged a room key of their direct chat, although both reached the hub. A batch waited only at servers that shared an encrypted room with both ends.
Any server already *accepted* sealed batches, and the receipt already ended the retries. So what was missing was where to leave them, and how to collect them in ten seconds.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who knows a camp's homes? | Publish them in the descriptor; derive them | Derived. A published change would go to 1,000 servers whenever a hub restarts. A disagreement costs little, because every holder dials the destination |
| How does the origin know that its home has passed a batch on? | A signed acknowledgement of the destination's homes; ask the second home | The first home copies to the second, and the existing offer asks that one. This needs no new signature, and one honest home of the origin suffices |
| Who delivers? | Each holder by its rank; the camp asks | The camp asks. A holder cannot know which candidates the camp reaches, and four holders would send four copies |
| Which ends use homes? | All; camps | Camps. In a split between large sites, each queue would be copied up to four times for nothing |
| Expiry | The origin's clock; running time | Running time, stored each hour. Before, every restart began the 30 days again |

## What failed

| First version | Effect | Change |
|---|---|---|
| The second home sent a queue after 3 s without progress of that queue | Up to 20 batches arrived for 10 | It waits while receipts of any queue arrive. A hostile first home could exploit that, so the homes alternate |
| Each queue had its own window, divided by the square of the hub's size | Ten batches took 7.4 to 7.8 s from the start of the contact | One window for the connection: 5.7 to 5.8 s |
| The home closed the camp's connection as unused after 120 s | An idle metered camp used 465 bit/s, for a limit of 300 | A request keeps it open: 81 bit/s |
| The server log sent its two copies of the waiting payloads at the same time | They took 181 kB of the uplink beside 126 kB of batches | Its writes yield while batches wait. The first attempt paced chunks, but payloads are rows |

## Measurements

Simulated, with `HomesFixture`: camps of one server on 64 kbit/s up, 256 kbit/s down and 700 ms, and batches of 1.6 kB. Seconds from the start of a contact, as the range of three seeds. Without homes, nothing arrives.

| Federation | Batches | The hub holds all | The destination has all | The origin has the receipt | Idle camp, bit/s |
|---|---|---|---|---|---|
| A hub of six | 10 | 5.4 to 6.3 | 4.8 to 5.5 | 3.4 to 3.8 | 550 to 710 |
| One unlabeled hub server | 10 | 5.8 to 6.0 | 4.7 to 5.3 | 3.2 to 3.6 | 240 to 260 |
| Camps behind NAT | 10 | 5.4 to 5.9 | 4.7 to 6.1 | 3.3 to 3.7 | 580 to 1,340 |
| Metered camps | 10 | 6.2 to 10.7 | 5.0 to 9.9 | 5.4 to 7.1 | 80 |
| A hub of six, and 20 peers | 80 | 25 to 26, for 16 on the link; 33 to 34 before the log yielded | 10.1 to 10.8, for 4 | 3.4 to 3.7 | 850 to 1,080 |

In these runs each batch crossed each camp's link once. One earlier metered run uploaded twice, because a better home connected in the middle of the upload.
With 48 camps that each wrote to all others, and came online for 30 s in four groups, all 2,256 batches had arrived after two rounds. The camps uploaded 2,256 and downloaded 2,333, the hub stored 3.3 copies of each, and no server was throttled (one run).
About 3 s of each contact pass before the first batch: a probe, TLS, `Hello` and the offer. A metered camp dials more rarely. Offering the batches with the request would save a round trip.

On three real servers on loopback, a message was sent while its destination was cut off, and the origin was killed or cut off before the heal. It arrived with the new release everywhere, and with the hub or the destination on 0.5.0. It did not arrive in 50 s with the origin on 0.5.0. The same-site path that loopback takes has no grace period, so these runs say nothing about times.

## Not built

- The origin still dials the destination, and still fans out to the servers of shared rooms. Those are the paths when homes collude, or when only a member bridges a split. So a contact still costs a dial for each peer.
- A receipt returns only at the origin's next contact. The origin's server log holds the payload until then.

[Room batches](room-batches.md) build on these queues.
