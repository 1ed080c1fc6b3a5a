# Retried transactions after a restore

## Problem

Transaction IDs were only on the origin's disk. After a restore the first event came back from a peer, and a retry still created a second.
A gap may cost 18 bytes an event beyond its bodies, so the ID cannot go into the event.

## Options

Only the last was built.

1. **Match a returned event by sender and content.** It costs nothing, but it discards a user's second "ok". That is a loss of data.
2. **Hide a few bits in the timestamp.** They are bytes in every gap after all, and four bits still confuse one equal message in 16.
3. **Read the old data directory in `weft restore`.** The disk may be dead.
4. **Send a tag beside the live event, to at most two members (chosen).** Packs do not change.

The tag is sent after the same sync as its event. A timer would batch more, but it would lose the tags of the last sends before a crash, which are the
ones that clients retry. It is keyed with a secret from the server's key, because a holder that could forge a tag could make the server discard
a future message. The hash covers the request's body, since a device that is created again may reuse its transaction IDs.

A send costs two more SHA-256 hashes, and a commit one frame for each holder, at most 200 a second after the burst. The effect on send throughput was not measured.
With two processes, 3,000 of 3,000 retries after a restore returned the first event's ID.

## Rooms without another server

The server log made such a room's events return, while their tags still waited on the lost disk for a member. So each retry after a restore or a wipe
created a second event: 41 times in three recorded runs with random faults. The log's replicas now hold those tags, which removes the separate queue.
A wiped server does not know its replicas, so it asks every peer for tags, not only those that list a room. That costs two frames for each peer after a loss.

A replicated table of transaction IDs was not built: it would add a signed record to each message, where a tag has 16 bytes.
