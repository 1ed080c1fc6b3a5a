# After a room shrank to 250 users, other servers named a reader of dismissed messages

- **Found by** the tester of clients, on real servers.
- **How it showed.** A reader dismissed a message in a room of 251. One member left, and the author's server named the reader.
- **Cause.** A large room signs no named receipts, and a named receipt took its gaps only from the previous signed one.
- **Fix.** If gaps are stored that follow the last signed one, the receipt takes its ranges from them. Otherwise the signed ranges stay, because after a data loss they can be ahead of the stored ones.
- **Test.** `RemoteReceiptTest.gapsOfALargeRoomArePublishedWhenItIsSmallEnoughForNames`.
- **Cost.** One more read of the store for each named receipt.
