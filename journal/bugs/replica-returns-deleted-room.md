# A replica that had been down returned a deleted room with an erased text

- **Found by** the record tester.
- **How it showed.** The first seven events of a forgotten and deleted room were in the export again, with a text that its author had redacted.
- **Cause.** `ChunkImporter` imported every returned chunk.
- **Fix.** It deletes the chunks of a room that has a tombstone. A later copy of the room removes the tombstone before its first chunk.
- **Test.** `RoomTombstoneTest.staleReplicaReturnsNoChunkOfADeletedRoom`.
- **Cost.** None.
