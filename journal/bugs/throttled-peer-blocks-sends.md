# A throttled peer blocks sends

Found by independent testing of the core. Sends waited 10 to 40 s for a pack that needed under a second.

**Cause.** A pack holds its room from its first authorization slice. Further slices ran only in its peer's turn, which a throttle suspends.

**Fix.** While a send waits, `RoomImporter` runs the pack's slices itself, and charges them to the peer. That also covers bundles.

Reading the same code showed that a stream could become the hashing stream while it was authorizing, and after an abort would wait for itself in an endless recursion.
An authorizing stream now skips the hashing step. That case was not reproduced and has no test.

**Test.** `BlockedSendTest.throttledSourceDoesNotDelayASend`.

**Cost.** A pack for which a local send waits gets more than its peer's share of the CPU.
