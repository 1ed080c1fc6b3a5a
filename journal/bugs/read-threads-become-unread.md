# Read threads become unread

Found by independent testing of the clients. After receipts for 1,100 threads and a restart, 77 counted as unread.

**Cause.** The oldest thread receipt beyond 1,024 was deleted. **Fix.** It moves to an archive on disk, which the unread count reads for the threads that it meets. Receipts that were already deleted stay lost.

**Test.** `UserDataTest.threadsStayReadBeyondTheLimitOfReceipts`. **Cost.** One stored record for each read thread, and two look-ups for each counted thread of a user with 1,024 receipts in the room.
