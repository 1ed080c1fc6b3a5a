# Live messages behind a gap

## The problem

In the heal of `scenarios/unequal-links.json`, delivery within a side has a p99 of about 9 s, against a target of 2 s. Port, desert and island are one
side. Port has the capital's gap after 4.6 s, island after 12 s and desert after 16 s. A message depends on everything that its server holds (P2), so from port's
first pack on, its messages wait at the other two sites for the gap. The same scenario without the fills has a p99 of 0.74 s.

## The remedies

| Name | Commit | Mechanism |
|---|---|---|
| Live first | e04192f, `-Dweft.liveEventsFirst=true` | A stream sends an event ahead of its cursor, also between the chunks of a pack, if the subscriber has its parents |
| Hold | a6463c0, `-Dweft.gapHoldMillis=15000` | A server stores and relays a gap, but neither cites nor shows it or its descendants. It releases them after 15 s, or when a server of its side cites them |
| Pacing | None | The fast site takes the gap at the slow sites' rate. Modelled by setting the link between capital and port to 12 Mbit/s |

The hold is a prototype for the simulator only: it covers citation and the time at which a message counts as delivered, and neither state nor `/sync`.

## Measurements

`scenario simulate --join-bodies 16 --fill-rate 20000 --max-wait 15` at 0fae1a0, with two further waits of 15 s after the fills. Each cell has seeds 22 and 23, one run each.

| Variant | p99 within a side, s | Deliveries over 2 s, % | Gap stored, s | Last held message shown, s | p99 across the former cut, s | MB on the links |
|---|---|---|---|---|---|---|
| Unchanged | 9.1, 8.6 | 12.0, 13.3 | 14.7, 9.9 | | 8.9, 8.5 | 41.2, 39.0 |
| Live first | 8.7, 6.8 | 9.6, 12.4 | 14.2, 9.8 | | 8.2, 7.7 | 40.4, 38.6 |
| Hold | 10.5, 7.0 | 12.5, 14.1 | 13.0, 9.8 | 15.6, 15.5 | 14.6, 15.2 | 40.0, 38.8 |
| Both | 8.3, 4.7 | 11.6, 4.8 | 10.9, 9.8 | 15.7, 15.5 | 15.2, 15.1 | 38.9, 38.9 |

Seed 22's heal moves by seconds with any change of timing, so its differences in that column are no gain. Pacing had one earlier run, at 8a6b5bf without the
further waits: p99 9.1 s against 8.5 s, a heal of 14.6 s against 12.4 s, and 49 MB against 42.

- Live first alone gains little, because a live message cites the gap as soon as its server has one pack.
- The hold alone gains nothing, because a stream follows the log, where the independent message still lies behind the gap.
- I expected both together to reach 2 s. On seed 22, most late messages were stored late, so they waited in transit and not in the hold. Nearly all of those went to or from desert or
  island. Small rooms without any gap were late between the same sites, by up to 3.5 s in the samples that I read. The likely causes are that the fetch scheduler
  closes an overtaken tree stream, which is also the side's route for live events, and that its trials fill the thin links. I did not confirm them.
- The hold must guess which origins are on its side. A wrong guess held messages between two servers of the capital for 15 s.
- A first version of live first skipped every event that had arrived in a pack of 4 KB or more. With the hold it gave 5.9 s and 8.3% on seed 22. The committed one takes the last 64 events of each chain.
- The first runs had no waits after the fills. `--fill-rate 20000` then leaves desert behind on its own side's fill when the heal starts, which also makes the split's p99 12 s, against 1 s.

## The decision

None is kept. Both together miss the target by a factor of two to four. The hold delays readers of the gap to its bound, where the capital and port otherwise
read it after about 4 s. A release by agreement would be earlier, but still no earlier than the slowest site. A whole hold also needs a second state for authorization, and sync positions that are not a prefix
of the log. It would have to show bans at once, and P2 would have to say "shown" where it says "held".

A further attempt should first keep a stream for live events only open on each tree edge that the scheduler closes.
