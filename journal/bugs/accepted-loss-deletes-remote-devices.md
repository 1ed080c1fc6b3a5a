# After an accepted data loss, `/keys/query` said that a user had no devices

- **Found by** the tester of the clients, in the code. It was reproduced with the client API and a fake federation, not with separate processes.
- **How it showed.** A user whose record was lost, and whose server was unreachable, got an empty list. A client then deletes the devices that it knows, and encrypts for none of them.
- **Cause.** The list was omitted only while the server log awaited servers. `weft accept-data-loss` and the timeout of seven days end that wait without returning a record.
- **Fix.** The list is also omitted until the user's server has been compared.
- **Test.** `RemoteKeysTest.userOfAnUncomparedServerGetsNoEmptyListAfterAnAcceptedDataLoss`.
- **Cost.** matrix-sdk-crypto backs off from that one server for up to 15 minutes.
