# A test downloaded a file while it was being erased

- **Found by** a run of the whole test suite.
- **How it showed.** `FileRightByIdTest.erasureOfAnEncryptedCitationDeletesACopyAfterRestartsOfBothServers` failed once with an aborted response.
- **Cause.** It polled with downloads, and an erasure aborts one that has begun, as it should.
- **Fix.** The test waits for the file's deletion, and then requires 404 at once.
- **Cost.** None.
