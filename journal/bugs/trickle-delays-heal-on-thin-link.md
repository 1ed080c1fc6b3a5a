# A trickling top server delays a heal on a thin link (open)

`TrickleOverSlowLinkTest` has a gap of 25 s each way on 0.5 Mbit/s. The heal takes 40 to 51 s if the trickling server has another rank, and over 60 s if it is the top server of its site: 6 of 18 runs, before and after
the [changes to trials](searches-and-trials-fill-thin-link.md).

**Cause.** The top server takes its own copy from an honest source, which cannot know that it trickles. Its site needs a second copy. Two copies are 50 s of the link, and the simulated TCP delivered about 80% of its rate
with traffic both ways. Also, the trial that goes around the trickle starts after 24 s, because the queue of the other direction delays its pings.

**A trace** (seed 1, s5 trickles; 87 s). The trickler takes its own copy in 33 s, and its site's second copy starts at 36 s and ends at 58 s. The other direction is later still: the trickle uses a third of it,
but the queue of those two copies delays the pings of the waiting servers. `FetchSource.checkLinkBusy` takes that for their own link, so the first useful fetch starts after 69 s.

**Two attempts at that late fetch failed.** Each has 18 simulated runs: seeds 1 to 3, and each of the six servers as the trickler.

| A link counts as busy | Runs over 60 s | Their times |
|---|---|---|
| If pings are delayed, or packs wait for a grant (unchanged) | 9 | 61 to 87 s |
| Only if packs wait for a grant | 9 | 67 to 84 s |
| As before, but pings count only while the inbound direction carries 60% of its rate. The simulator supplied that figure, which no server knows | 9 | 61 to 82 s |

The same nine runs miss in each row, so knowing the direction does not restore P4. In the last row the traced run takes 63 s, and one of the others goes from 70 to 82 s. Neither change was kept.

**Not built.** An earlier trial would not remove the second copy. That needs the source to stop serving the top server, on an accusation that one hostile server could make against any other.
