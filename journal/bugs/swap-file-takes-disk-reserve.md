# The swap file took the disk reserve

Found by an independent review of the [paged state](state-events-exhaust-heap.md). A start with 30 MiB free filled the disk. A login then failed its write, and every reload failed, so reads got 503.

- Cause: `TemporarySwapFile` wrote until the disk was full.
- Fix: it writes a new slot only while 96 MiB stay free, the level at which a server accepts messages again. That covers starts, reads, restores and `weft verify`.
- Test: `TemporarySwapFileTest.growsOnlyWhileTheReserveStaysFree`.
- Cost: one `statvfs` call for each new slot. On a low disk the pages stay in the heap, at about 120 bytes an event and more for keys.
