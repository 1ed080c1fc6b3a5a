# Abandoned joins exhaust the heap

Found by independent testing of the clients. With rate limits off, one user sent joins with a reason of 250 kB to an unreachable room and closed each connection. The server ran out of memory after 11 s.

A disconnect released the request's bytes in the pool, but the handler kept them. The router now counts each body over 2 KiB until its handler finishes, on every endpoint, and drops the bodies of `GET` requests.

Test: `WaitingJoinTest.bodiesOfWaitingJoinsAreLimitedForEachUser`. Cost: a client with up to 16 MiB of unfinished requests gets 429 for large ones. The first limit for all was [unfair](abandoned-joins-block-long-messages.md).
