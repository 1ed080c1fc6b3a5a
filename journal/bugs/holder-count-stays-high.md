# The holder count stays high after a holder leaves

Found by independent testing of the web client. A text was sent while one of three servers was cut off. When the second server's only member left, the page showed "held by all 2 servers".

The page kept the highest count, so that an unreachable holder stays counted, and compared it with the present number of servers. `/status` and `/holders` now have a `server_set_id`,
and the page keeps a count only for that set. A count during which the set changed is 1. Comparing `server_count` would miss one leave with one join.

Test: "a holder that leaves the room is no longer counted" in `web/test/three-servers.test.js`. Cost: after any server joins or leaves, unreachable holders are not counted until they return.
