# A restored room answered while its lost events were in transit

- **Found** in the simulator, with a withholding neighbor and an honest member behind 256 kbit/s. The room answered after 11 s, without 8,000 events.
- **Cause.** Only stored events postponed a peer's deadline, and one pack took longer than its 10 s.
- **Fix.** The bytes of a requested pack count too, at 1 ms for 4 bytes, but only for rooms in which that peer has proven a loss that is not yet repaired.
- **Test.** `WithheldRoomTest.restoredRoomWaitsForALargePackOfAnHonestMember`.
- **Cost.** A hostile holder of lost events can use up the 60 s of waiting with 32 kbit/s of a pack that it never ends. Before, it needed 200 valid events a second.
