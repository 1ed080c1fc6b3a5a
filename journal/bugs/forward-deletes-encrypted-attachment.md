# A forward and its removal deleted an encrypted attachment

- **Found by** the clients tester.
- **How it showed.** A user forwarded their own attachment from an encrypted room to an unencrypted one. The members of the first room got 404, and the removal of the forward deleted the file.
- **Cause.** The forward's `file.url` was the first cleartext citation. It ended the right by ID, and its erasure was that of the last citation.
- **Fix.** On the sender's server, an `EncryptedFile` object is no first citation, because an encrypted event may name that file.
- **Test.** `FileRightByIdTest.forwardOfAnEncryptedAttachmentAndItsRedactionKeepTheFile`.
- **Cost.** Such a file outlasts the redaction of its forward, as it outlasts that of its original. A local event with a file is parsed once more.
- **Still open.** The opposite forward, of a cited file to an encrypted room, gives its recipients 404 (CLIENT-56). No server can read that forward, and a right by ID for cited files would let anybody who learns an ID read the file.
- **Two regressions,** found by the tester of this fix. A forward of the web client's unopened attachment was skipped too, and lost its file with the original: now any stored citation of a remote file makes the forward count (`forwardOfAnUnopenedEncryptedAttachmentOutlastsItsOriginal`). And a server that had indexed the forward did not return the file to its uploader: now it does (`lostUncitedUploadReturnsFromAServerThatHasFetchedIt`).
- **Two more,** found by the tester of that correction. A user could name a member server in the URI, and took its answer to their server as their own right: the request for a lost upload now has a reference of its own (`nameOfAMemberServerInTheUriGivesNoRight`). And after a wipe, another server's forward made the uploader's count: now only a verified citation or an encrypted event does (`MediaTransferTest.forwardsOfAnEncryptedAttachmentEndNoRightAfterAWipe`).
- **A fifth:** the forward of an unopened forward was skipped on a third server. Now only a file with this server's name in its URI is exempt (`forwardOfAnUnopenedForwardOutlastsBothEarlierEvents`).
