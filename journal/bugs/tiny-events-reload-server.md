# Tiny events made the server reload

- **Found by** the network tester.
- **How it showed.** After a pack of 6,000 events in 5,000 bytes, both sources of a later gap disconnected. The protocol failed with a division by zero, and clients got 503 for 2 s.
- **Cause.** The mean size of an event was rounded down to 0, and the plan of ranges divides by it.
- **Fix.** The mean size is at least one byte.
- **Test.** `FetchSchedulerTest`.
- **Cost.** None.
