# What may delay a dial or a fetch

Figures are simulated, one run each, unless they say otherwise.

## The problem

In the first run of `remote-federation` with 400 real servers, two small rooms took 101 and 195 s, and all others 83 s. Both had a withholding member.
In `long-outage` the opposite happened: rooms that had only queued for the link were fetched a second time. Both come from heuristics that decide how long a server trusts its parent.

## The first lazy link

If the parent withholds, two honest members have only their first lazy link, which was an optional dial. While any room's gap arrived at under 50 kB/s, the budget for such dials was divided by 1,024.
A bypass after 15 s needed evidence of a fast link, which such a gap never gives. Two sites of 40 servers, with one reset of that connection beside a gap of 165 s:

| Variant | Delivery, s, three seeds | `withheld-rooms` with joined bodies, s |
|---|---|---|
| The bypass | 185, 185, 186 | 60, 60, 65 |
| The request becomes `REQUIRED` after 15 s | 24, 24, 25 | 75, 88, 67 |
| **A reserved share after 15 s** | 28, 24, 29 | 64, 66, 73 |

Those rows are prototypes. The reserved share was built with two changes:

- It pays only while the dial's own share is lowered or stopped. Otherwise the retries of a blocked pair would add 8 kbit/s to an idle server.
- The site's rate is 36 kB/s instead of 18. At 18, a server among 80 would have got one handshake in 13 s, where the bypass gave one in 3 s on a fast link.

`withheld-rooms` took 45.8 s before and 46.5 s after. `WithheldPathTest` fails on release 0.5.0 with each of its three seeds.

## A queued room

A room whose parent reports a gap waited 160 s if the candidate's connection showed a busy link, and else 12 to 30 s. Any large pack of another room restarted that wait, without a bound.

The first guess was that the 160 s cause the duplicates of `long-outage`. They caused those of the downlink, through the timeout of a *slow* source: a queued room has no goodput.
But up to 22% of the uplink carried duplicates whose fetches began after 26 s. The link scheduler keeps the queue short, so the candidate's connection showed no busy link. And the hub stored only single packs of 2 to 10 kB, which restarted nothing.

| Variant | `long-outage`, s | Duplicates, kB |
|---|---|---|
| Before, with active rooms first | 350 | 428 |
| A bound on the restarts, and the slow timeout restarts too | 357 | 1,098 |
| The same with 30 s in place of 160 | 510 | 2,859 |
| Every pack of a backlog restarts the timeouts; 160 s only for a camp | 345, 338 | 507, 460 |
| **Only packs stored since the report, and no batches of live events** | 333, on the second seed | 213 |

The simulator has no server log, so it never had the 480 s of real servers. Duplicates vary widely between runs of one variant.
These variants kept the 160 s only for a candidate at a camp. [A receiver at a camp needs them too](bugs/camp-fetches-duplicate-copies-of-a-slow-pack.md).

The bound follows from the link's order. Short gaps go first, so each other room can have preceded the waiting one by at most that room's size. The wait may therefore last as long as those bytes take at 32 kbit/s.
The size is the candidate's statement, which can only delay the fetch from that candidate.

Rejected, without a run:

- **An hour of waiting,** or any restart without a bound. A source could withhold one room by sending 4 kB in another every 20 s.
- **The backlog that sources report.** It is a claim.
- **Fetching at once, at the priority of background copies.** It needs no timer. But when the second source's own backlog ends, it serves all waiting fetches of all receivers together.

## What remains

- In a heal no lazy link to a camp is requested, so two camps under a withholding parent can stay apart. Requesting a room's *first* one there passes the test of that issue, and left
  `many-camps` (49.2 and 49.4 s) and two seeds of `camps` unchanged. It was not tried on flapping or narrowband links.
- A source that withholds gains 16 s for each other room in which it can deliver 64 KiB, once an hour.
- A small room under a withholding parent can finish last: 43 and 56 s in two of six runs of a half-size `remote-federation`. Its server keeps storing other gaps, and periods grow to 20 s on a full link.
