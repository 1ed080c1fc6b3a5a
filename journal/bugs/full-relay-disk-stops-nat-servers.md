# A full disk on a relay separates servers behind NAT

Found by independent testing of heals. A hub with a full disk stopped reading the circuits that it relayed.

The cause, fix and cost are in [low-disk-server-stops-serving-peers.md](low-disk-server-stops-serving-peers.md). Test: `FullDiskTest.hubKeepsRelaying`.
