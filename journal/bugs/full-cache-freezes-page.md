# With a full cache, each start froze the page

- **Found by** the tester of the clients. It was a regression of [the eviction by room](full-cache-empties-room-list.md).
- **How it showed.** With 3,000 rooms, one task of the page took 7 to 42 s.
- **Cause.** Each write at the quota listed, read and sorted the whole cache, and the first sync writes every room in one task.
- **Fix.** The lengths of the cached values are read once for all writes of a task.
- **Test.** `web/test/client/rooms.js`: "the writes of one task at the storage quota read the cache once".
- **Cost.** None.
