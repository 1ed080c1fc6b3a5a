# Joins wait for two minutes on a congested link (open)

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
