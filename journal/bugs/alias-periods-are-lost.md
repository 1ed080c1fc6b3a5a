# After a restore, a bridge missed messages or got those from outside its alias's periods (CLIENT-22, CLIENT-46)

- **Found by** the keys tester and the clients tester.
- **How it showed.** A bridge downloaded files from before its alias, and got the messages between a deletion and a new creation. After the first fix, it never got the waiting messages if one of its users joined before the server log was complete.
- **Cause.** A period was a pair of positions in a table that no loss spared, and the first fix guessed its end from a stored length.
- **Fix.** Each start and end is a row of the server log that names the heads of the room's chains. The guess is deleted. If a head is lost for good, its timestamp bounds the earlier events of its origin; the former length of the log, which was tried first, made the bridge skip as many new messages as were lost, which the eviction tester found. While the log is incomplete, a room waits unless a user of the service was joined before its first unsent event.
- **Test.** `ServiceAliasRestoreTest`, `ServiceAliasWipeTest` and `ServiceJoinAfterRestoreTest`.
- **Cost.** A new replicated table. After a wipe, such a room waits for all replicas, not only for the alias.
