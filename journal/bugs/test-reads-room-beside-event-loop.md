# A test read a room while the event loop changed it

- **Found by:** a full run of the tests, in which `LargeRoomDeclineTest` never ended.
- **Cause:** A read of a room's state changes its caches. After an import, the test thread and the event loop's repair check resolved the same frontier. Two insertions filled a
  [small hash table](rooms-exceed-memory.md), so a look-up found no free slot. A server reads rooms only on its event loop.
- **Fix:** `ApiFixture.getRoom` and `pullFrom` wait until the event loop has no queued task.
- **Test:** Repeated in one JVM, `withdrawalKeepsAConcurrentInvite` hung in its second run without the fix, and ended 3,196 times with it.
- **Cost:** None for servers.
