# Power levels events kept a third server in a crash loop

Found by independent testing of the clients. Two users of two servers sent 550 large power levels events each. A server that was in both rooms ran out of heap about 30 s after every start.

The cause, the fix, the tests and the cost are those of [power-levels-exhaust-heap.md](power-levels-exhaust-heap.md). The peer in `StateMemoryTest` is this case.
