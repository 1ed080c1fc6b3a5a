# A wiped, isolated server refused valid tokens and passwords for good

- **Found by** the tester of documented caveats.
- **How it showed.** A correct password got 403 at once. On a server without seeds, a valid token got 401 after 60 s, so its app discarded its keys.
- **Cause.** As in [the stranger's registration](stranger-takes-lost-user-id.md).
- **Fix.** The same. Both get 503 until the log is complete.
- **Test.** `EmptyDirectoryTest.lostUserIdStaysReservedUntilItsReplicaReturnsIt`.
- **Cost.** A login that no replica holds gets 503 for up to 7 days.
