# Two releases served different histories for the same events

Found by an independent review of the erasure fixes. After a concurrent demotion and a later promotion, a server of the earlier release hid a text that the new one showed, and nothing told the operators.

The earlier rule is the bug that the new one fixes, and cannot be changed from outside, so the difference lasts until the upgrade. It is no longer silent: the status marks each connected
peer that lacks this release's features, and `weft doctor` warns of it. The test is `IncompleteRoomErasureTest.statusNamesPeerOfEarlierRelease`.

**Cost.** One more field for each peer in the status. The histories differ until the upgrade.
