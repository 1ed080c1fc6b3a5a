# Large gaps from many peers restarted their streams

Found by a review of the recorded limits. With 40 peers and an import that is slower than the link, 2.7 copies crossed it.

**Cause.** Each connection was read until 1 MiB waited for the CPU, and 40 of those exceed the 24 MiB of all streams. The stream with the most was then restarted, which discarded its packs.

**Fix.** Above 6 MiB in all, a connection is not read while one of its large packs waits. It depends on no other connection, so a hostile peer cannot stall it. Four seeds sent 1.12 to 1.20 copies.

**Test.** `LateDeliveryTest.largeGapsFromManyPeersCrossTheLinkOnce`.

**Cost.** In that state a connection's other messages wait for its pack's import. Each connection still holds one pack, so streams restart beyond about 50 peers with packs of 480 kB, or 120 with usual ones, by calculation.
