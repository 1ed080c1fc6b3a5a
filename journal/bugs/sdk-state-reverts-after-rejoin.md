# After a rejoin, matrix-js-sdk went back to an earlier room state

Found by independent testing of the clients, with a topic change shortly before a leave and a rejoin.

**Cause.** The window of a rejoin held events that the client knew, and `state` had the events that they replaced. The library applied that state and dropped the known events.

**Fix.** The window ends at the end of the earlier join, and its winners are repeated in the next response.

**Test.** `ResumedClientPropertyTest`.

**Cost.** See [lazy-members-stale-after-restore.md](lazy-members-stale-after-restore.md).
