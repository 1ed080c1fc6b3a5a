# Joins wait for two minutes on a congested link (open)

In `LateDeliveryTest.joinsOverACongestedLinkGetAResponseWithinAMinute`, 40 new servers join across 256 kbit/s. The last response comes after 117 s, and 19 joins fail.

**Cause.** The directory fills the link, not the room: about three quarters of the bytes sent across it are `DirectoryRecords`. The 80 servers have just started, and each of the 40 takes its own copy of 25 kB from the seed.
With the handshake and the history, one copy each is about 45 s of the link. Connections time out in that queue, 260 times, and each new one starts the copy again.

**Not built.** A deadline for the join would only turn late joins into failed ones. The servers of a new site would have to find each other first and share one copy, which the protocol cannot do before they have the directory.
