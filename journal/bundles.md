# Bundles

A camp can be without a link for a week while a driver passes daily. The target was 200,000 events in 5 s each way, at 1.1 times one copy.

## Choices

Only the chosen design was built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Does writing a bundle count as delivery? | No, so bundles are cumulative and need no order | Incremental bundles are smaller if no stick comes back, but one lost stick blocks all later ones |
| Which key encrypts? | The X25519 form of the certified Ed25519 key, with Bouncy Castle's HPKE | A second key in the descriptor separates the two uses, but a server that is already cut off could not publish it |
| How is the writer authenticated? | One signature on the ephemeral key, in the first record | A signature at the end makes a truncated bundle useless, and needs two passes |
| Who opens the file? | The command, which streams it through the admin API | The server would need access to the mount, and would block on a slow stick |
| Which heads count after an old bundle is imported? | The last imported, which costs only bytes | The writer's timestamp: after a wipe and a clock reset, its true heads would be ignored |

An invite alone was useless without a link, because a join needs the history. So a bundle holds the history of a room to which it invites, and the join uses that copy
while no member is connected. Answers to invites are stored, or else a second import would restore a declined invite.

## Measurements

`python3 interop/benchmark_offline.py BODIES` on three real servers. `BODIES` had 400,000 lines (39.8 MB) from the lab's `TextGenerator`: multilingual, median 60 bytes, p99 600,
`new Random(1)`. The machine was a shared 32-core AMD EPYC at a load average of 35 to 50. Each time is the whole command's, including the launcher and its JVM.

| Bundle | Bytes | Export, three runs (s) | Import, three runs (s) |
|---|---|---|---|
| 200,000 events outward | 9.0 MB | 2.27, 0.88, 1.03 | 2.65, 1.53, 1.99 |
| 200,000 events back | 9.0 MB | 1.99, 0.73, 0.94 | 2.30, 1.40, 1.76 |
| One event | 1,865 | 0.87, 0.73, 0.74 | 0.80, 0.71, 0.74 |

The first bundle had 1 or 2 events that the recipient held, and the return had none. The recipient's neighbor served the last event at most 28 ms after the import ended.
For a room of 400,008 events, `weft bundle export --all` wrote 17,968,200 bytes, and a join over a link received 17,982,400 frame bytes: a ratio of 1.00.

## Erasure

A round trip left a redacted text on both servers if its origin had left the room, because only links carried `ErasureRequest`. A trial on four real servers found a second
case: an export right after an import preceded the origin's confirmation, which is due 2 s later, so the moderator's side kept the text for another trip.
Both commands now wait for the eraser. A timeout of 3.5 s was too short after a restart; it is 10 s.
