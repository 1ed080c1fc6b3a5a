# A pack never completed if a neighbor reconnected between short contacts

- **Found by** the network tester.
- **How it showed.** A camp had 13 of 4,109 events after seven contacts and 500 kB, for a pack of 110 kB.
- **Cause.** A room had one slot for a partial pack. The next subscription took it, whatever its source, and dropped it at its first pack.
- **Fix.** `PartialPacks` keeps a part for its source. The next stream from another source may still resume from it, but does not remove it.
- **Test.** `FlappingLinkTest.packSurvivesTheReconnectionsOfANeighbor`.
- **Cost.** None; the limit of 7 MiB is unchanged.
