# Cached tables of power levels grew with the number of rooms

- **Found by** the stress tester, from the code.
- **How it showed.** Each room with registers kept its last four tables of up to 256 KiB, so about 500 such rooms could fill the default heap.
- **Cause.** The cache belonged to the room.
- **Fix.** All rooms share one `PowerLevelsCache`, of 1/64 of the heap limit.
- **Test.** `StateMemoryTest.readPowerLevelsOfManyRoomsTakeBoundedHeap`.
- **Cost.** An evicted table is built again, in time proportional to its entries.
