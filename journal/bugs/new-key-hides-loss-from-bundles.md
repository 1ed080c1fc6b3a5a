# A wiped server with a new key detects no loss from bundles

Found by independent testing of the operator's tools. The server's own events returned in bundles, but it knew of no loss. A stranger registered a lost user's ID, and a left room never returned.

**Cause.** `RoomCompleteness` watched only the chain of the current key. `BundleImport` also looked for returned events only at its end, so a restart during an import hid the loss.

**Fix.** The chains of all the server's keys count. The import checks after each slice, so the loss is stored with the events.
A server that has only left rooms gets them through the suspicion of [unrelated-bundle-ends-wait.md](unrelated-bundle-ends-wait.md).

**Tests.** `BundleRecoveryTest`: `wipedServerDetectsItsLossAndGetsALeftRoomBack`, `lossIsKnownAfterARestartThatInterruptsAnImport`, `wipedServerGetsItsOnlyRoomBackAlthoughItHasLeft`.

**Cost.** A pass over a room's origins for each slice of an import.
