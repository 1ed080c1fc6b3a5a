# A low disk during a join hangs it

Found by independent testing of storage. The join waited 505 s and then reported that no server was reachable.

The cause, fix and cost are in [low-disk-server-stops-serving-peers.md](low-disk-server-stops-serving-peers.md). Test: `FullDiskTest.joinFailsWhenItsHistoryFillsTheDisk`.
