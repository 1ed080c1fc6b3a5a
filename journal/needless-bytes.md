# What crosses a healing link needlessly

Figures are simulated, one run each, unless they say otherwise. Heal times of one variant differ by about 10%, so bytes decided.

## The problem

`remote-federation` took 80 to 88 s on 400 real servers, for a floor of 27, with full links. Of 78 MB that entered the returning site, 4.1 were duplicates, 3.3 were abandoned packs, and about 10 were the handshakes and upkeep of 3,800 connections.
A trace of every pack, with the subscriber's decisions, gave the causes:

| Trace | Cause |
|---|---|
| A busy room requested ranges of a few hundred events for 10 s after its gap, and up to four sources sent each live event | A source reported any 65 new events as a backlog, and sent up to 64 unrequested |
| Half of the connections carried no subscription | Lazy links started 3 to 15 s into the heal. Each large room linked its site to each other site five times |
| 8,400 SYNs a second during the cut, which the heal answered at once (real) | The retries of those five links |
| Two streams of one room on one link (real) | A stream that waited for grants counted as silent |
| The widest link stayed idle for the last 16 s | Its tree edge was paused and became a fetch in the same millisecond, so it stayed paused |
| The last rooms all had their parent behind the nearest link | Live traffic fills it. A busy room left it, but took it again in the heal, because it answers first |
| A second server of the site fetched a gap for 27 s (real) | It began 1 s after the heal, before the first could report that gap |
| Two sources sent the same 4,096 events (real) | A response that was 6 s late let the next request start at the same event |
| 150,000 events were imported only after the links had fallen idle (real) | They waited for a range of the slowest source |

## Changes

The models are those of [full-links](full-links.md#models). *Third* has 12 busy rooms here, and 8 s of load before the cut. *Wide* is the same with 9 rooms of 80 servers, [interleaved fills](pack-overhead.md) and 10 s. Bytes are kB that enter the site.

| Model | Variant | Heal, s | Duplicates of the gap; live | Handshakes |
|---|---|---|---|---|
| Third, seed 2 | Before | 35.1 | 713; 349 | 723 |
| | Only the tree edge sends live events | 40.6 | 1,908; 176 | 766 |
| | The same without any relief | 38.5 | 277; 130 | 740 |
| | The same with relief, late lazy links and fewer contacts | 30.4 | 439; 72 | 567 |
| Third, seeds 2 to 4 | Before | 35.1, 36.2, 38.1 | 713, 477, 900; 349, 349, 365 | 723, 769, 759 |
| | Those changes, and the rules for reassignments | 33.3, 32.4, 34.7 | 433, 327, 452; 79, 91, 137 | 576, 618, 594 |
| Third, 14 s of load, seeds 2 and 3 | With saturated links avoided | 36.2, 31.8 | 225, 238; 48, 64 | 639, 671 |
| Half | Before | 40.0 | 1,532; 627 | 1,600 |
| | As in the sixth row | 35.4 | 1,006; 143 | 1,130 |
| Wide, seed 1 | Larger packs alone | 30.8 | 900; 64 | 457 |
| Wide, seeds 1 and 2 | With saturated links avoided, and no second fetch | 28.1, 34.2 | 279, 858; 33, 53 | 449, 441 |
| | With redundant sources stopped, and fewer reliefs | 32.0, 31.5 | 310, 560; 74, 41 | 486, 467 |

The last row shows **no gain** in this model. Its rules answer traces of real runs with trunks, whose responses are much later.
The 1,908 kB came from one reassignment, to which the source added 20,000 events, presumably for shared signatures and their ancestors. The plan now records them as assigned.
[full-size-0.6](full-size-0.6.md) has the real runs, in which these changes were not timed apart from larger packs and trunks.

## Decisions

**Lazy links wait for the gaps for 40 s.** Waiting until the gaps end would let a hostile member postpone them with valid events. Evidence from the room, such as a relayed event, exists in only half of the small rooms.
The cost is real: under a trickling parent, a small room of the generated network `attack` 19 took 37 s instead of 29. Networks 5 and 12 went from 24 to 23 s and from 36 to 24 s.

**A saturated link is avoided by the server, not by the room.** That removed the late rooms of *Third*, and about half of the drops. It did not lower the p99 of live deliveries in the steady state, which was 1.6 s both ways.
With 3 to 6 s for the detection, the first 18 s had 2.6 s instead of 1.7, so it now takes 2 to 4. On real trunks the nearest link stayed full with a queue of only 90 ms, which this rule does not count.

**Relief stays.** Without it the duplicates were lowest, but *Half* took 48 s instead of 37.5.

## Camps

`camps` took 175 s on real servers that shared six threads, for a bound of 119. Seven uplinks had finished by 96 s. On the eighth, one of two servers had sent its gaps, and its server log then took 27% of the link from the other for a minute.
The simulator's scenarios have no server log, which is why they take about 125 s. Chunks now also yield to a queue that a ping finds in the 10 minutes after a heal.
**That has not fixed the scenario.** The same seed then timed out at 360 s, because room batches took almost half of that uplink, as the simulator showed. With batches narrowed to rooms of camps only, it took 206 s, beside other work on the same threads. That run was not traced.

On a flapping link of 64 kbit/s, one pack outlasted the stall timeout, and seven candidates then started fetches 15 s apart. Now one runs at a time. The flapping seed 115 went from over 23 contacts to 21, 103 from 19 to 16, and 16 other seeds did not change.

## The gate

8 of its 21 networks miss 10 s + 1.25 × the flow floor, where 10 did: all three of `attack` (24, 29 and 36 s), two of `line`, one of `contacts` and two of `camps`, which also broke P4 (72 s for 60, and 127 for 100). That run preceded the narrowing of room batches, and other changes of the release contribute to it.

## What failed or was wrong

- A random draw in a constructor shifted every seeded test, and three failed. The value now comes from the server's name.
- The rule for saturated links read only TCP's round trip, which a circuit lacks. A real run showed that, and pings count again.
- Closing a paused stream after a period without its queue ended a tree edge that would have finished its pack in time. The remaining bytes and the rate now decide.

## What remains

- **Far servers still dial for rooms that wrote nothing back.** A side that wrote cannot see whether its events arrived, so its first two members check at once: a fifth of the handshakes of *Half*. A signed receipt through the tree would replace that.
- **A range cannot be withdrawn or cut.** Stopping a source discards its begun pack, of up to 150 kB. A request that drops unsent ranges would make a relief free.
- **Requests are serial,** one response time for each source, so the longest link gets its first range after 6 to 13 s.
- **Each far site fetches the returning site's gap by itself,** so half of it leaves twice.
- **Under ten hostile members of 38,** all contacts of a site can be hostile, and nothing replaces a contact that announces nothing. `attack` 5 waits 20 s for that.
