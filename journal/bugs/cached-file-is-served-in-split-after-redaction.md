# A server without the citation served a redacted file in a later split

- **Found by** a review of the fix for cached files.
- **How it showed.** It had fetched the file by its ID, and kept the copy until a user requested it while the origin was reachable.
- **Cause.** The origin reported the end of the right only in a reply.
- **Fix.** The origin stores which servers have asked for an upload by its ID. At a cleartext citation or the deletion of the upload it sends each a `GrantRevocation`, until that is acknowledged. Polling by the holders was rejected: it costs a request for each cached attachment.
- **Test.** `FileRightByIdTest.serverWithoutTheCitationServesNoRedactedFileInALaterSplit` and `erasureOfAnEncryptedCitationDeletesACopyAfterRestartsOfBothServers`.
- **Cost.** One row for each such file and server, and the message type 69. A copy that came through another member gets no revocation. A moderator's redaction of an encrypted citation sends one only at the erasure.
