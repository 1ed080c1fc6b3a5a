# Keeping every link of a gap busy

Continues [gap-ranges](gap-ranges.md), and replaces its sizes of ranges and its rule for late ones.

## Problem

`remote-site` took 51, 60 and 73 s on real servers and 42 s in the simulator, and `unequal-links` had become slower than before ranges.
The difference was no property of real servers. Another simulated run of `remote-site` took 78 s with 70% duplicates, so the 42 s had been a good draw.

Each link's bytes per second (`ss`, once a second) and the debug log of a real run of 47.8 s, and of smaller ones, showed these causes.

| Cause | Evidence |
|---|---|
| A second server of the site took the slow gap for a trickle, fetched it too, and added the other two links | Three more streams for 22 s of the 48 |
| Sources ran out of work. A cycle counted least round trips, but a response takes two or three behind the queue and a lost packet. Any slow source also capped the others' ranges | Six servers: the links carried 54 to 71% of their rates |
| A source's count of unsent events omitted the pack that it was encoding. The subscriber then saw a false end, and dropped its fastest source | `unequal-links`: 16,000 events moved from 12 to 1 Mbit/s |
| A reassigned range omitted its source's other ranges, and stopped at its budget. It could then lack a parent, and wait forever | Stalls of 14 and 38 s after short contacts |
| A site's report that it was receiving the gap held back a third site's wide link to the origin | 6 s of a simulated heal of 29 |
| A peer does not repeat its chain lengths after a reconnection, and a link was added only with them | One of three links after short contacts |

## Steps

Simulated heals in seconds, one for each seed. Each row includes those above it. The files are small versions of the scenarios, and were used for tuning.
Any change of timing moves a seed by several seconds, and other work arrived between the rows, so only large steps count.

| Step | `unequal-links`, 20 servers | `remote-site`, 14 servers | Seven contacts of 5 s, three links |
|---|---|---|---|
| Before | 21.0, 15.8, 16.6, 17.3 | 34.9, 35.1, 35.0 | 13.1, 17.1, 16.3, 25.8 |
| Measured cycles, overlapping requests, links added on a report, one supplier for each site, the last range divided by interpolation | 13.1, 11.5, 26.6 | | 31.3, 40.2, 15.2, 18.2 |
| A reassigned range has all its ancestors | 12.1, –, 26.0, 18.1 | 36.4, 33.8 | 32.8, 44.9, 15.8, 18.2 |
| Adjacent lost ranges are merged, and the budget truncates none | 15.1, 13.6, 12.2, 19.7 | 36.1, 35.1, 38.8 | 11.0, 11.6, 20.8, 13.3 |
| Least work first, four cycles deep | 12.0, 13.2, 12.2, 13.2 | 39.7, 37.0 | 10.0, 13.2, 17.9, 27.9 |
| Up to four ranges for each request instead of interpolation | 18.8, 13.5, 16.3, 14.2 | 35.9, 35.5 | 9.9, 14.2, 18.0, 22.5 |
| The unsent count includes the next pack (**kept**) | 11.2, 13.5, 12.8, 14.2 | 34.8, 34.6, 34.7 | 9.9, 14.2, 18.0, 22.5 |

The small `remote-site` gains nothing, and its duplicates rise from 2–10% to 10–16%: it never had the second fetcher, and its other rooms fill idle links.
On 16 servers, measured cycles and overlapping requests alone took `unequal-links` from 16.7, 28.7, 25.5 and 17.0 s to 17.7, 17.7, 19.0 and 14.7.
The rule of one supplier was not measured alone. In a real run it ended two such fetches after 3 and 4 s.

A simulated heal costs a CPU minute, so the sizes were chosen in a model of three sources with slow start, random response times and noisy rates.
It gives each rule's own gain, as the mean time over that of links that never idle, on five networks of 24 seeds:

| Rules | Time |
|---|---|
| About those kept | 1.39 |
| Sources in turn, instead of the least work first | 1.50 |
| No overlapping requests | 1.44 |
| No repetition of the last ranges | 1.56 |
| Three cycles of work; six | 1.44; 1.36 |
| A probe of 48 kB; of 1/16 of the gap | 1.42; 1.34 |

Deeper queues and larger probes win in the model, which lacks their cost: nothing is stored behind a slow range, so other servers of the site start fetches.

## Real servers

One run for each new seed, without the checker, on a shared 32-core machine that was 75 to 98% busy. The versions were not timed alternately, and other changes to connections and the link scheduler arrived between runs.

| Scenario | Before, s | After, s | Target, s |
|---|---|---|---|
| `remote-site` | 47.8; on an idle machine 51, 60, 73 | 40.6, 48.3, 41.7, 44.2; an earlier step 43.0 | 43 |
| `unequal-links` | Not run | 17.6, 22.5, 19.9; earlier steps 21.9, 17.0, 25.6 | 12 |
| `hostile-satellite` | Not run | 16.9, 17.3 | 12 |
| `heal-satellite`; `heal-radio`, both with 24 servers | Not run | 14.3; 35.4 | 10; 33 |
| Seven short contacts, 6 servers | 25.0 | 20.2 | |
| [A collapsing link beside floods](promise-audit.md#a-late-heal-beside-request-floods) | 44.9; earlier 125, 25, 45 | 35.0, 34.9, 25.0 | 60 |

In the 25.6 s, two servers of one site each reported a gap from a thin link, and so neither added the wide one. The top server no longer waits, and that seed then took 17.6 s.
In the 22.5 s the wide link had work queued and carried a third of its rate, so its window is the next limit. A further run took 87 s because the machine's disk had filled.

`./weft scenario sweep --seeds 700001-700200 --max-servers 60` has 95 networks. Of these, 80 healed within 10 s + 1.25 × their flow floor, for a target of 95%, and one broke P4.
The 13 other misses that were also run without these changes took 20.8 s on average then, and 18.6 s with them.

## What failed

- **Dividing a range at the same fraction of each chain.** It needs no message, but if the origins wrote in turns, the first source must still send nearly all of it. Consecutive requests to one source give true cuts in one round trip.
- **Half of the remaining share for each request**, as in guided self-scheduling. With a cycle of 4 s the sources idle more than they gain in balance.
- **Assuming that an idle source is four times faster than measured**, when deciding on an overlap. It gains 2% in the model, and cost 10% duplicates on equal links.
- **Wrong guess:** that the stalls after short contacts were only cycles between packs. Sending all ancestors changed nothing until the budget stopped truncating ranges.
- **Not built:** ranges between cuts that one source lists in advance. A source serves explicit ranges last in, first out, so that needs another wire format.

## Open

- A single link's window doubles once more at a queue of 80 ms, overflows the queue, and waits 4 s for TCP's recovery. That queue also doubles the other direction's round trip during its start.
- Under two request floods and a longer route in mid-heal, 1 of 8 simulated seeds still takes 65 s: a stream gets 1.5 kB/s of an idle link of 5 Mbit/s.
  Another took 74 s because the old route's queue estimate made that link look busy, and takes 58 s now that a new route clears it.
- A repeated range that a relay lacks in part waits half a period for its next source.
- Network 700180 took 82 s before, 67 s in the sweep and 41 s on a later commit. Its cut divides both sites, one pair joins the sides, and the gap crosses 0.54 Mbit/s nearly four times.
  See [its trace](bugs/one-pair-heals-late-beside-floods.md).
