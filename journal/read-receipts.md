# Read receipts between servers

## Problem

Receipts stayed on the reader's server, so nobody could tell whether the other camp had read an order. "Held by 2 of 2 servers" counts disks.
Matrix federation sends a receipt as one event ID. After a heal that is wrong: an order from the other side sorts above the event that was read, and looks read although it had not arrived.

## Options

Only the last row of each table was built. The sizes are computed from the encodings, not measured.

| State | Result |
|---|---|
| Receipts as room events | Free replication, but each read is stored forever and enlarges every gap. With 250 readers, a message can cause 250 events |
| One signed snapshot for each server | About 280 bytes for 20 readers, against 2,600 in single receipts. But a restored server's next snapshot replaces the receipts of all its other users |
| One signed register for each user; above 250 users, one for each server with four counts | A restore affects only the user who reads again, and whose messages are unread again too |

| Repair | Result |
|---|---|
| A cursor for each peer | Every change of the tree sends the whole set again, and a restore invalidates cursors |
| A query when a user asks | No answer in a split or with the reader's server offline |
| A digest of 42 bytes, then an inventory of 10 bytes for each subject | Keeps no state about peers on disk |

A receipt names the heads of the reader's log prefix, because the last arrival after a heal is the tip of only one side. The receiver converts it once to a prefix of its own log, so `/sync` and `/readers`
treat it like a local receipt. For a message written on the receiving server that loses nothing, since such a message depends on everything before it. A conversion can read one whole side of a split,
so a pause of 20 times its duration follows it.

The first version deleted a receipt as soon as its subject was not joined. A merge can restore a join, and the peer, whose digest was unchanged, would never send it again (found by reasoning, not by a run). Such receipts are now only hidden, and a change of the state schedules a comparison.

## Budget

The first budget divided 100 bytes/s by the *smaller* number of far peers of the two ends, on the guess that the end with fewer peers is the camp. In `ReadReceiptTest`, a server behind 16 kbit/s with three peers,
each of which had only that one, sent 279 bytes/s. It now divides by the greater number, counts only recently active peers, and scales with the observed write rate so that a hub is not held to a camp's budget.
The same test then sends 45 bytes/s from its three busy rooms, against their budget of 50.

That version also had one queue with a priority for small rooms. A batch of 1 kB leaves a shared budget in debt for half a minute, whatever the priority, so small rooms have a budget of their own.

A random run (seed 290, room version 12) left a receipt undelivered for 60 s. The first guess, that deletion, was wrong: the trace showed an inventory whose answer had not left after 25 s. Small rooms now also use the idle budget of the large ones.

## A quiet link

The write rate is only a lower bound of a link's capacity, so a fast but quiet link got the budget of 16 kbit/s: about 11 minutes for 250 readers.

| Source of the capacity | Verdict |
|---|---|
| The link scheduler's window, or the rate of the last gap | Not built. They exist only after a gap, and the second is for the other direction |
| The stated uplink rate | Not built. It is optional |
| The delay of a ping behind a batch, over the least round trip | Chosen. It needs no new message, and jitter or other traffic only lowers the result |

In the simulator, 248 readers now take 82 s at 2 Mbit/s, 207 s at 64 kbit/s and 727 s at 16 kbit/s, where the budget is unchanged. A token-bucket shaper passes a small burst without delay, so the gain is capped at tenfold; no such shaper was run.

## Open

Several servers behind one uplink each take their own 5%.
