# A restart of a server or of its replica repeated acknowledged to-device messages

- **Found by** the record tester and the devices tester.
- **How it showed.** A device read 6,000 messages while a replica was down, and got 18 to 110 of them again.
- **Cause.** A deletion was remembered in one of 2^20 hash slots, which a later deletion overwrote. Outbound payloads shared that.
- **Fix.** Each run numbers its messages, and a returned message with a number that this disk has issued is dropped ([design](../deletion-records.md)). The slots of format 7 are still read.
- **Test.** `ReplicatedStoreTest.staleReplicaReturnsOnlyTheChunksThatWereLost` and `deliveredMessagesLeaveNoRows`.
- **Cost.** A new table in data format 8, and about 11 bytes in each message's record.
