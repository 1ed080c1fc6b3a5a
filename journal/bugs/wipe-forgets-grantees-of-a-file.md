# After a wipe, no server learned that the right to a file by its ID had ended

- **Found by** the tester of the clients, in the code.
- **How it showed.** A server fetched an upload by its ID, and the uploader's server lost its disk. After a later citation in a private room the copy stayed, so a redaction could not stop it from being served in a split.
- **Cause.** The grantees and the unacknowledged revocations were only on the origin's disk.
- **Fix.** Both are in the server log. A returned grantee is checked against the right, and a returned end of the right against the grantees, because rows return in any order.
- **Test.** `DeadDiskTest.citationAfterAWipeRevokesACopyThatWasFetchedByItsId`.
- **Cost.** One record in the server log for each such file and server, and one more for its revocation. A row that no replica had confirmed is still lost.
