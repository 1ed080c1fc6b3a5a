# The file of an expired encrypted message was still served

- **Found by** the tester of keys and files.
- **How it showed.** The event got 404, and its file 200.
- **Cause.** The right by ID tested the citation for redactions and seals, but not for retention.
- **Fix.** An expired citation gives no such right.
- **Test.** `FileRightByIdTest.expiryOfAnEncryptedEventHidesTheFileThatItCites`.
- **Cost.** None.
