# A server with a low disk stops serving its peers

Found by independent testing of storage. Below 64 MiB free, a server's confirmed messages did not leave it in a heal, and queries to it got 502.

**Cause.** Without storage, `Connection` left received packs queued, while the subscriptions and their credit stayed open. At 1 MiB of queued packs the connection
stopped reading, also credit, requests and relay circuits. Nothing that waited for an import was told.

**Fix.** When storage ends, every room closes its inbound streams, which aborts a partly authorized pack and releases its sends. No stream or trial starts until
there is space, and the outage counts against no source. A join that needs history fails with 507, and a decline is tried again later.

**Tests.** `FullDiskTest`, `BlockedSendTest.fullDiskReleasesTheRoom`. The random runs missed it because their full disks end before they check convergence.

**Cost.** The packs in flight when the disk fills are sent again.

**The reproduction script** can fail in its set-up. It leaves 40 MiB free once, right after its sends, and the free space then rose to 68 MiB in a traced run, which is above the reserve. It passes if it refills the disk until the server reports that.
