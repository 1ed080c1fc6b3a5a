# The federation overview and the user directory

**Problem.** A camp that shared no room with headquarters was down for nine minutes while `weft_peers_unreachable` stayed 0 there. A search found nobody without a shared room.
Both need data from all 400 servers, within 8 kbit/s (300 bit/s if metered), of which pings already take about 2.

## Options for contact

Only the last was built. The figures of the others are estimates.

| Option | Cost at 400 servers | Verdict |
|---|---|---|
| Flood a signed heartbeat of 100 bytes | 40 kB a period, so 7 minutes at 100 bytes a second | Too slow |
| Probe every server | 96 kB a round; impossible behind NAT | Too slow |
| Gossip a vector of ages | About 200 bytes a second without end; unsigned | Two to three minutes, and anyone can forge it |
| Collect when the page is opened | Nothing while idle | The first load is empty, and nothing is known of a camp that is already down |
| Link state: each report lists its neighbors, and a link needs both ends | Nothing while idle; two reports for each changed link | Chosen. No report expires, so no clock is compared |

User lists are a second kind of the same reports. A query to other servers would fail in a split and cost 400 requests a search.
The lists stay on the disk and are scanned: 60,000 users take 130 to 190 ms in slices, which did not justify an index.

## Changes, each by itself

All in the simulator, with 400 servers that start at once and share no room.

| Change | Before | After |
|---|---|---|
| A directory link within the site, one parent there, and twice the WAN burst | All in contact after 844 s (200 sites), or not in 900 s (5 sites) | Neither in 900 s. I had blamed copies on the uplink, wrongly. Kept because it bounds those copies; its own gain is not measured |
| A budget for each neighbor instead of one for the server, with twice the burst again, and a large site paced by steps instead of bytes | Not in 900 s | 29 s and 210 s |
| User lists at 75 instead of 150 bytes a second over a WAN | A mean of 10.6 and 12.6 kbit/s in the second ten minutes of the first copy (5 and 200 sites) | 6.2 and 8.2 kbit/s, on another seed, at half the speed |

The shared budget failed because a poll is paid when its offer arrives. A seed had 400 polls open, all were answered, and the debt stopped it for hours while it regarded itself as up to date.

**False outages after a first start.** Being up to date with one neighbor says nothing of that neighbor's own backlog. With 5 sites of 80 (seed 2), up to 14,879 of 160,000 entries showed a running server as unreachable, for 170 s.
Three quarters of them had been reachable before, so exempting servers without any contact would not do. An outage now needs 5 minutes while first reports arrive, which leaves none. Each server has one first report, so a hostile one cannot prolong that.
With 200 sites, a wave of parent changes after 130 s gave 4 false entries for 20 s, which this does not address.

**Cost to heals.** Simulated, seeds 1 to 3, without and with reports: `lone-camp` 15.4, 26.1, 21.7 s and 24.1, 18.5, 24.1 s; `unequal-links` 12.4, 12.4, 11.8 s and 11.6, 12.6, 12.4 s.
The seeds differ more than the two settings. The median idle traffic rose by 0 to 370 bit/s.

## The busiest server

With 5 sites of 80, the busiest server had 9 to 14 kbit/s without any report message. During the first copy of the user lists it had 116 kbit/s, and 36 to 48 after the first ten minutes.
A count by message type showed a site's top server with 14 to 20 neighbors. Each neighbor pings its quietest connection every 2 s, and has few. Each also had a budget for user lists of its own.

The figures are kbit/s of the busiest of 400 simulated servers, in 5 sites of 80, with seeds 2 and 3 where there are two. The idle column shows the gain of the pings, and the other two that of the budget.

| Change, each on top of the last | Idle, once the reports have spread | Copy, first ten minutes | Copy, later |
|---|---|---|---|
| Before | 9.1–14.4 | 116 | 36–48 |
| A LAN connection without a room is pinged after 15 s. User lists get 400 bytes a second to send and 200 to fetch, for the whole server | Not reached; 6.0 with small lists still spreading | 10.7 | 7.6–8.4 |
| One account of 480 for both directions | Not reached; 6.6–7.3 likewise | 7.8–10.3 | 6.7–8.1 |
| Pings after 30 s, which the renewal of a directory link precedes; a burst of 32 kB instead of 64 | 1.7–3.0 | 7.3–8.2 | 5.5–6.0 |
| 440 bytes a second | 1.7, and 5.1 with small lists still spreading | 6.9–7.1 | 5.5–5.6 |

The last rate was chosen with these seeds. The price is time. In 80 minutes at 480, a server of a large site got 16,800 of 60,000 users, and 120 a minute towards the end, whereas the rate was 330 before.
A cut site shows as unreachable after 72 to 108 s in these runs, against 72 to 82 s before. The LAN traffic of a small site's copy is paced too.

**Wrong guess.** I expected requests that wait for the account to cause second copies from another parent. Pacing only the offers gave 12,300 users after 30 minutes instead of 11,500, and a higher maximum, so it was dropped.
Fewer neighbors for a top server would shorten the copy, but need more connections within the site. That was not tried.
