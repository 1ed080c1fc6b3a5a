# The status page misses an outage in one of two rooms

Found by independent testing of the web client. Two servers were cut off from each other. They shared a direct chat, and a room with a third server. The summary said in green that none is known to be unreachable.

`Reachability` let contact in any room cancel an outage in another, but events travel only among a room's members. A server without a connection is now unreachable if any shared room says so.

Test: "the status summary names a server …" in `web/test/three-servers.test.js`. `peers_unreachable` and `weft doctor` count such a server too.

**Cost.** None: the same samples are combined differently.
