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

**Open.** With 5 sites of 80, the busiest idle server had 8.3 and 14.4 kbit/s in two seeds, without any report message. Without reports, the second seed gave 8.9. The means are equal (2.2).
The added links within a site probably concentrate pings on its top server; that is not verified.
