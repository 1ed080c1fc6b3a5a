# A lost encrypted attachment did not return from a server that had it

- **Found by** the clients tester.
- **How it showed.** After a flipped bit or a wipe, before the server log had the file, its users got 504 for good, while a connected server served its cached copy.
- **Cause.** A missing upload was sought only through its citations, and an app's attachment has none.
- **Fix.** A request for such an upload, by a user or a peer, asks the servers that have fetched it by its ID. They supply it to the server that granted it.
- **Test.** `FileRightByIdTest.lostUncitedUploadReturnsFromAServerThatHasFetchedIt`. The script passed with a flipped bit, and in two of three runs with a wipe. The third answered 404, probably because the kill preceded the replication of the upload's record, which was not traced.
- **Cost.** Up to eight manifest requests for each request of a missing upload.
