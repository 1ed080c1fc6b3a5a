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

## Next: rooms through homes

Room batches should be a new payload type in the same queues, so that homes, quotas, receipts and old homes work unchanged. `Payloads` skips unknown types but acknowledges them, so the origin must know from a stored `Hello` or report that the destination has the feature.

| Point | Design |
|---|---|
| Content | For each changed room of the pair: heads, the packs of `OfflinePackExport` beyond the last heads that the destination has *reported*, and read receipts. Imports pay the usual room budgets. A receiver that lacks parents answers with its heads |
| No second copy of an event | Store a reference in the queue (room, range of positions), not the pack, and keep it out of the server log. Build and seal the pack in `readBatch`. A ban or an erasure then applies to every batch that has not left. Sealing is deterministic in the payload, so a rebuilt pack gets a new key |
| Erased text at a home | An erasure in a range without a receipt starts a new series, with a signed statement that voids the old one. Homes delete that series as they do for a replaced key. The proof travels in the new series, so a destination that got the old one erases it |
| Order | A queue is strictly ordered, so give each pair two: keys and small rooms, and large gaps. `QueueId` needs a lane for that, behind a feature name. `BatchChannel` then takes urgent queues first, and then the shortest, instead of in turn |
| One upload for a small room | Encrypt the pack once with the AEAD of HPKE under a key from HPKE's exporter, and upload it as a *body* that is named by its SHA-256. Each absent member's queue gets a batch of about 300 bytes with that key and hash. A home stores a body once, with a count of references, and charges it to the origin. Members are fixed at sealing, by the read rights of a pack. The hash in the signed batch keeps one member from forging a body for another |
| Dials | For a room whose other servers are camps with the feature, a batch that a home holds replaces the parent dial, until 30 s pass without a receipt while the home reports the destination as connected. That report may only start a dial. This is what removes the 2.4 to 3 kB for each peer |
| "Left at the hub" | `QueueLink.isComplete` for a home, and the position of the event's batch. "Delivered" is the receipt |
| Invites and joins | The bundle's message records (`Invite`, `InviteUpdate`, `InviteDecline`, `Pull`, `Heads`, packs) as payloads, through the bundle importer's handlers, but with the budgets of a link. An invitee keeps the packs sealed until the user accepts, as for a bundle. Device records already reach unmetered camps by gossip through the hub; for metered ones, `RecordRequests` must ask a home |
