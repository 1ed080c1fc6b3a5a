# A low disk during an import hangs sends

Found by independent testing of storage. A partly authorized pack held its room, so sends got no answer in place of 507.

The cause, fix and cost are in [low-disk-server-stops-serving-peers.md](low-disk-server-stops-serving-peers.md). Test: `BlockedSendTest.fullDiskReleasesTheRoom`.
