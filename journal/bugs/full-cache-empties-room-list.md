# At the browser's quota, the page deleted its whole cache

- **Found by** the tester of the clients.
- **How it showed.** After 120 rooms with 50 long messages each, the page listed 15 rooms without a connection.
- **Cause.** A write that exceeded the quota deleted every cached room, and only changed rooms were saved again.
- **Fix.** A room's events are a value of their own. A write evicts the largest such values until it fits, and a room's entry only when none is left. Eviction by last use was rejected: it needs a stored time, and one room of 64 KB messages would displace most others.
- **Test.** `web/test/client/rooms.js`: "a write at the storage quota deletes only the largest cached page of events".
- **Cost.** Beyond the quota, the rooms with the longest messages are listed without their messages until the page has a connection.
