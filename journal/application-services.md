# Application services

## Problem

An SMS or radio bridge needs a user for each number, and every message once: a repeated SMS costs money and can repeat an order. Weft adds three cases that other servers lack: a heal delivers 200,000 events at once,
a wiped server gets its whole history back as if it were new, and a seal can hide a message after its delivery. No new table or wire message was permitted. Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| The queue | Stored transactions, as in Synapse. They grow while the service is down, and keep redacted text | Cursors into the room's log, and a new rendering for each attempt |
| The same events in a retry | Whatever follows the cursor. After a crash the range would be longer, and the service would get its start twice | A second cursor for the end of the open transaction, synced before the request |
| The transaction ID | A counter. A restore repeats it, and matrix-appservice then discards new events without an error | A hash of the range's event IDs |
| Rooms in a transaction | Several. A retry would need the stored list of all ranges | One. A disk sync and a request for each room bound the rate, and busy rooms batch by themselves |
| `FeedConsumer` | It advances its cursor in the call, whereas a service acknowledges later | Its `FeedCursors` alone |
| A wipe | Cursors only: every returned room starts at 0. Or skipping what returns, which loses the messages that were still undelivered | The tips of the acknowledged prefix, as account data of an owner that is no user. Their ancestors are skipped |
| Whose events | A user is joined in the event's own state. That misses the far side of a split in which the user joined. Or a user is joined now, which misses a membership that ended during an outage | Either the former, or what `/sync` would show to the longest-joined user |
| A peer's query for an unknown alias | 404 while the service creates the room, since a query handler cannot wait | The existing `errcode` field says "not ready", and the peer repeats. Earlier releases read that as 404, and succeed on the user's second try |
| The sender's account | A row at each start. On an empty disk it would conflict with the returning row, and lock the account | No row until a login |

The tips are deferrable writes of the server log, so that a busy bridge puts no record on the uplink for each transaction. The price is up to 10 minutes of repeats after the loss of a whole site's disks.

## Measured

`interop/benchmark_alerts.py 200000`, with matrix-appservice, at a load average of 40 to 70: 200,000 events in 11.1, 14.9, 9.4, 17.1 and 17.2 s and none twice, beside heals of 0.8 to 1.7 s.

Not solved: a message whose redaction is in a later pack of the same gap can leave in full. Holding a room while events are pending would let any peer stop the bridge by announcing a gap.
