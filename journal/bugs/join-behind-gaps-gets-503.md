# A join behind other rooms' gaps got 503

- **Found by** a review of the [limit on a join's request](endless-pack-holds-join-request.md), which caused it.
- **How it showed.** At 32 kbit/s, a join whose source was sending three smaller gaps got 503 after 115 s. It had to be repeated.
- **Cause.** Only an event of the joined room counted as progress, but the smaller gaps cross first.
- **Fix.** A stored large pack of any room from the join's source counts too. Unverified bytes still do not.
- **Test.** `SlowJoinTest.oneRequestWaitsWhileItsSourceDeliversTheGapsOfOtherRooms`.
- **Cost.** A hostile source that shares a room can hold the request with valid packs for as long as it can hold the fetch, about 20 minutes.
- **Still open.** One pack that takes over 115 s causes the 503, because it looks like an endless one until it ends.
