# The revocation of a file was repeated without end toward a server of 0.4.0

- **Found by** the core tester, by reading.
- **How it showed.** In the simulator, a peer without the features of 0.5.0 was sent `GrantRevocation`. Release 0.4.0 ignores that type, so the sender would repeat it after each timeout, and keep the connection open.
- **Cause.** A peer became a grantee whenever the upload had no verified citation yet, also if it asked by a citation.
- **Fix.** A peer without the feature that came with the message is no grantee. It keeps files only by a citation, whose erasure deletes them.
- **Test.** `MediaTransferTest.grantRevocationGoesOnlyToAServerThatCanAcknowledgeIt`.
- **Cost.** None.
