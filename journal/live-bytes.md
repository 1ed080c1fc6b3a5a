# Bytes of a live event between sites

**Problem.** A live event may cost 200 bytes on a far link, with upkeep and IP headers. The known figure, 365, was a mean over all links.
Between the sites of `unequal-links.json` it was 716. It is now 371, so **the limit is missed**.

**Method.** `./weft scenario simulate` on that file, with its steps replaced by a wait of 30 s, a load of 300 and a wait of 30 s. The figure is
`per_live_event.bytes_between_sites`: IP bytes both ways, over the events that crossed. One seed. Each row includes those above it.

| Change | IP bytes | Packs | Announcements |
|---|---|---|---|
| None | 716 | 292 | 92 |
| [Live packs](../docs/spec/protocol.md#live-packs) | 568 | 142 | 94 |
| Events wait for a quarter of the round trip | 498 | 127 | 96 |
| Announcements outside lazy links wait for half their interval, or for another frame | 389 | 127 | 86 |
| That wait at most 15 s, and 400 ms instead of 60 for each pair in the last-resort interval; on a later commit | **371** | 128 | 64 |
| Not adopted: no limit on the wait, and 1,000 ms a pair; a window of 60 s | 339 | 127 | 47 |

Delivery p99 fell from 2.0 to 0.8 s, and its median rose from 27 to 42 ms. The cost: with hostile eager *and* lazy neighbors, a far member of a
large room may first announce after 50 to 100 s, where it took 12 to 35.

Eight real servers on two sites, 600 ms apart, with six rooms and 300 messages a second for 15 s, sent 1,001 bytes a message at 9055715 and 305 at
42af074, in one run each. The simulator gives 120 for the same file. In a steady state the real servers send about 160 ([live-cpu.md](live-cpu.md#bytes-between-sites)).
`field-federation.json` did not finish in the simulator within 15 minutes.

## Why the coding has no state

The first plan was a dictionary of IDs, keys and senders for each stream. It would be cold in sparse rooms and after each reconnection, take memory for
each stream, and miss the events that came the other way. The room's log is already such a dictionary, and its index is keyed by 38 bits of the ID.

Five bytes can be made to collide. A checksum of the full IDs would need 16 bytes to resist that, so there is none: the signature fails, and the stream
starts again with ordinary packs. A sender does not abbreviate an ID whose prefix finds another event in its own log.

Texts of 55 bytes are too short for zstd, and a window of earlier texts would keep erased ones. A static code takes about 5 bits for a letter of English; a text that it would lengthen stays as it is.

## What remains

I expected packs to dominate. After the first two rows, 22,600 events took 12,500 packets, announcements 25,000 and `Pong`s 7,800, at 129 bytes each with the acknowledgement.
Packs and their own packets alone are 199 bytes at this load, because the events spread over hundreds of connections. Reaching 200 needs fewer connections between two sites.

| Not built | Estimated gain | Why not |
|---|---|---|
| No `Pong` for a sparse event or an announcement | 30–45 | The missing `Pong` is what reveals a cut within 1 s and a round trip. TCP's acknowledgement would show a cut, but not a paused peer |
| Prefixes of the room and the tips in announcements | 45 | A colliding tip could hide an event in a silent room, so a full announcement would have to follow |
