# Encryption across splits

## Problem

A Matrix client that cannot query or claim a device's key sends its message anyway, and that device can never read it. Every split would lose messages that way.
So would a restore that drops an unread room key or reissues a one-time key, and a bundle that carries events without their keys.
[encryption.md](../docs/reference/encryption.md) and [mailbox.md](../docs/spec/mailbox.md) describe the result. Only the options with numbers below were built; the others were rejected by argument.

## One-time keys

| Option | Verdict |
|---|---|
| Replicate keys and claims in the server log | A write never waits for a replica, so the last claims can be lost |
| Delete the keys after a known loss | Misses a rollback of the volume in a split |
| A key is valid only in the run that received it | Chosen. It needs no proof that nothing was lost. A restart costs each device an upload of 50 keys, and its fallback key serves meanwhile |

matrix-nio 0.20.1 has no fallback key, so under that rule each restart would make an offline bot unreachable. Its keys outlast restarts, guarded by the first two options.

Wrong guess: that every client answers a count of 0 with an upload. On real servers matrix-nio did not, because it tests the count for truth. The fault test had passed, since
its sessions preceded the restore. `/sync` now reports 1 to a device that has had no key at all for 10 s. That count is false, and the alternative was a device that no new sender can reach.

## Queues in the server log

Ordinary replicated rows leave a record of each deletion, and the log keeps 65,536 of those. Read messages would soon displace the deletions of logins, which an old backup would then revive.
So inboxes, queues and backup keys are immutable chunks, which leave no record. A deleted chunk can return, which repeats a message; clients tolerate that.

Rows return in any order, so a position in a sync token could acknowledge a message that the device never got. The token therefore has a digest of the delivered rows, and a mismatch repeats them.
Between servers the same problem is solved by new positions for the whole queue. A receipt counts only if it names a present position exactly, so neither rule compares clocks.

## Forwarding

Events reach a member through any other member, so keys must too. Simulated: two sites of 8 servers in one room, 256 kbit/s, 600 ms. In a split each server of one site sends 10 keys of 1,400 bytes to each of the other.
One copy takes 28 s. Copies count all bytes on the link, with handshakes and the server log, until two minutes after the last key. One seed.

| Design | All keys | A room's event | Copies |
|---|---|---|---|
| Every holder sends to every connected member, with a window of 16 KiB | 109 s | 103 s | 6.6 |
| Only the origin crosses at once, others after a stall; the sites share the window | 58 s | 7 s | 2.1 |
| The same, and queued rows reach a far replica only every 10 minutes | 54 s | 20 s | 2.0 |

The two changes of the second row were not measured apart. That row's run also had 16 records in place of 1,200, and so other connections, which may explain its event time.
Batches do not yet wait for the grants of a link's scheduler, so a large backlog of keys still competes with a heal.

## Device records

A list of changes for each peer would cost a full listing at each first contact: about 840 kB for 60,000 users. Digests of ID ranges cost only what differs. On the same network, with 1,200 records of 1 kB:

| Announcements of a site | First replication | One change reaches all | A change every 5 s, above idle |
|---|---|---|---|
| One a second | 570 s, 2.2 MB | 5 s | 1,830 B/s |
| One in 20 s (chosen) | 625 s, 1.8 MB | 54 s | 690 B/s |

The delay matters only for strangers: servers that share an encrypted room get a record through the queue.

## Keys before events

A first key waits for a dial, 2.2 s on that link, while its event follows the room's tree at once. matrix-js-sdk retries the decryption, but matrix-nio hands the event to its bot undecrypted.
A counter of the origin in each event would need an extra message to each server that gets no key. An event instead cites only unacknowledged payloads, once, so most events carry nothing.

## What the random runs found

Of 300 seeds, 2 kept a queue forever: the origin's disk was full when the receipt arrived. An idle link now asks again. Earlier seeds found that the index of records was read at a wrong offset after a restart.

## What tests of real servers found

| Fault | Wrong assumption | Change |
|---|---|---|
| A kill reissued one-time keys | Replies to queries wait for the disk, as HTTP responses do | The reply to a claim waits |
| A replica's restart repeated acknowledged messages | Deleted chunks return only after a loss | The disk remembers hashes of deleted chunks |
| A volume rollback lost received keys | Every rollback is suspected. One that loses only received data is not | The origin shows the destination its own receipt |
| A restored server republished a logged-out device | Its rows are newer than its returned record | It waits for the server log |
| Keys stopped when their sender left | Both ends stay members | Former members count |
| On a chain of four sites, each key arrived 3 s after its event | A wait of 3 s at each site is harmless | No wait for an unreachable destination: key and event both take 3 s. The first key after the cut still takes 30 s. The heal above then took 80 s with 1.9 copies, in one run that also had other changes |

The losses that these tests left open are in [keys-after-data-loss.md](keys-after-data-loss.md).

## Element Web

Element Web 1.12.38 ran in Chromium against two servers, with its sample configuration and all other hosts blocked. Logins, the verification of a second device, a chat across a heal and a first chat in a split needed no change of the key endpoints.

| Found | Cause and change |
|---|---|
| The invite dialog took 10 s to offer a user beyond a split | It waits for `/profile`. That now fails after 2 s if the server is unreachable |
| The other side could not load an image | An encrypted event cites no upload in clear. That was fixed separately, and the image then loaded |
| After a successful verification, Element asked for one again | The script had clicked "Got it" before the secrets arrived, and Element checks only once. No change |
