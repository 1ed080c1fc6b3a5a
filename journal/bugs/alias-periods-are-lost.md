# After a restore, a bridge missed messages or got those from outside its alias's periods (CLIENT-22, CLIENT-46)

- **Found by** the keys tester and the clients tester.
- **How it showed.** A bridge downloaded files from before its alias, and got the messages between a deletion and a new creation. After the first fix, it never got the waiting messages if one of its users joined before the server log was complete.
- **Cause.** A period was a pair of positions in a table that no loss spared, and the first fix guessed its end from a stored length.
- **Fix.** Each start and end is a row of the server log that names the room's tips. The guess is deleted. While the log is incomplete, a room waits unless a user of the service was joined before its first unsent event.
- **Test.** `ServiceAliasRestoreTest` and `ServiceJoinAfterRestoreTest`.
- **Cost.** A new replicated table. After a wipe, such a room waits for all replicas, not only for the alias.
