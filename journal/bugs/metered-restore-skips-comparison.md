# A restored metered server dialed only its seeds

- **Found by** independent testing of the operator's tools.
- **How it showed.** 403, a short room list, and left rooms that never returned, with all servers reachable.
- **Cause.** `DirectorySweep` never dialed for a metered server with an address, even with a known loss.
- **Fix.** Uncompared servers are dialed by a metered server too, 2 a second.
- **Test.** `RecoveryPropertyTest`, in which a quarter of the servers are metered.
- **Cost.** That of [the comparison with every server](restore-in-split-loses-rooms.md).
