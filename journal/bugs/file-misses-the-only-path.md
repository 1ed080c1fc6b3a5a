# A file did not cross the only path between two sites

**Found by** running `MediaTransferTest.fileTakesTheOnlyPathBetweenTwoSites` with the room version `WEFT_1`, which changes the room ID and so the ranks. No byte arrived in 120 s.
The version is not the cause: the test had one pair of ends, and 8 of 12 other pairs failed.

**Causes.**

1. The server with the path waited for the top member of its site, which cannot ask a waiting server to fetch. The top member's repeated requests counted as progress, so it was not bypassed.
2. If the ranks do not allow a tree edge, the path is a bridge between two trees. The sender is then absent from the tree, and the bridge's other end was only asked for its own copy.

**Fix.** Only the first request to each member, after the start or a reconnection, counts as progress. If no tree neighbor reaches an unreachable sender, the connected members outside the tree are asked to fetch.

**Cost.** With all 16 pairs of two sites of four, the file crosses once, in 6 s if the receiving end is the top of its site and else in 61 to 70 s.

**Tests.** `MediaTransferTest.fileCrossesOnceThroughAnyPairOfServers`.

**A bridge without a reader.** Presence reports do not name bridges, so nobody asked its receiving end to fetch. The [path search](other-downloads-stall-file.md) finds it (`MediaTransferTest.fileCrossesABridgeWhoseServerHasNoReader`).
