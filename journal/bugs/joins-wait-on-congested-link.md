# Joins wait for two minutes on a congested link

Fixed by a third attempt: [the new servers share one directory](../set-up-at-1000-servers.md#joins-over-a-thin-link).

In `LateDeliveryTest.joinsOverACongestedLinkGetAResponseWithinAMinute`, 40 new servers join across 256 kbit/s. The last response comes after 117 s, and 19 joins fail.

**Cause.** The directory fills the link, not the room: about three quarters of the bytes sent across it are `DirectoryRecords`. The 80 servers have just started, and each of the 40 takes its own copy of 25 kB from the seed.
With the handshake and the history, one copy each is about 45 s of the link. Connections time out in that queue, 260 times, and each new one starts the copy again.

**What failed.** The link's queue drops four times what it delivers, from 120 connections that share 22 packets a second. Three seeds of the same network, with the time of the last response:

| Variant | Last response, s |
|---|---|
| The copy waits for grants, as a gap or as background work | 117 to 158. Without labels each new server counts as a site, so no scheduler sees the whole link |
| A stalled source is replaced only after 30 s | 106 to 113, with half the records |
| New servers no longer [send the directory back](new-server-echoes-directory.md), which is the present code | 109 to 116 (two seeds), against 114 to 139 |
| Also, a source counts as stalled only if it answers a ping before its next record | 111 to 120, and 18 to 21 joins fail, as before |
| No copy crosses the link at all (one seed) | 51, so a deferred copy would leave 9 s |

**Not built.** A deadline for the join would only turn late joins into failed ones. The servers of a new site would have to find each other first and share one copy, which the protocol cannot do before they have the directory.

## Second attempt

**Kept.** With these changes together, 1 to 6 of the 40 joins fail in four seeds, against 22, and the last response comes after 92 to 114 s. `DirectoryGossipTest.newServersBehindOneThinLinkAllJoin` has 16 servers behind 128 kbit/s: all join within 31 to 40 s, against 51 to 56 s with up to two failures.

| Change | Why |
|---|---|
| The sender schedules a new server's history and directory, with one window for all new servers at one distance | Each had a window of its own. The rest of this table gains nothing without it |
| That window takes the least round trip of all those connections, and counts all delay as outbound | They opened into a full queue, so the window grew to 44 kB on a link that holds 26 |
| A new server is no camp, and nor is one that has been connected for under 20 s | The seeds' site took itself for a hub, and its servers published new descriptors into the queue. With that, 10 to 13 joins failed; without any such mark, 0 to 2. A seed can still publish it |
| A join waits for a descriptor for as long as a fetch is incomplete, or no `Hello` has arrived | A late source counted as no source, and the join failed after 4 s |
| [No echo and no second source](new-servers-take-five-directories.md) | Alone, this made it worse: 29 to 31 failures |

**What failed.** One copy at a time from each seed, without grants: 9 to 14 failures. No copy across the link at all: 7 failures and 99 s, so a request for single descriptors was not built.

**Left by this attempt.** 120 handshakes and 40 histories fill the link, and a join whose connection times out after 50 s without an event fails.
**Cost.** New servers without labels on different links share a window until they have the directory. A hostile one can shrink that window, as it can that of a site that it claims.
