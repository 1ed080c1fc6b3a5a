# A member supplied an erased attachment although it was connected to the origin

- **Found by** the tester of second copies.
- **How it showed.** After `weft erase --uploads-of`, a server without a connection to the origin got the file from a member's cache.
- **Cause.** A member confirmed its grant with the origin for its own users, but not for other members.
- **Fix.** It confirms the grant before it supplies a manifest.
- **Test.** `ErasedUploadPathTest`.
- **Cost.** One round trip to the origin for each such transfer, and at most 3 s.
