# A server that never received a file's citation kept serving the redacted file

- **Found by** a review of the fix for cached files.
- **How it showed.** A user fetched a file by its ID. After a citation in another room and its redaction, that server still answered 200.
- **Cause.** The right to a cached copy ended only with a locally stored citation.
- **Fix.** Each request asks the server that granted the right. It marks a refusal that is due to a citation, which deletes the copy. A lost original does not.
- **Test.** `FileRightByIdTest.redactionEndsTheRightOnAServerThatNeverReceivesTheCitation`.
- **Cost.** A round trip and a manifest for each download of such a copy, for at most 3 s. The copy stays until somebody requests it while the origin is reachable, or the cache evicts it.
