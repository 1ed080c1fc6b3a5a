# A reload kept the old swap file

Found by an independent review of the [paged state](state-events-exhaust-heap.md). After one failed write the server held two swap files, and refused messages until a restart.

- Cause: only a garbage collection closed a swap file, and `Server` referred to the closed instance until the next one had opened.
- Fix: `Database` closes the swap files that it has created, also those of restores and repairs. `Server` drops the closed instance before it loads the next.
- Test: `TemporarySwapFileTest.isClosedWithItsDatabase`.
- Cost: none.
