# An accepted erasure code did not end the suspension

Found by independent testing of the operator's tools. Each refused pack doubled the source's suspension, up to 300 s, and `weft erase --accept` only stored the code.

`UnprovenErasures` now remembers which event each peer's pack lacked, and the code lifts those suspensions and resets their backoff.
Test: `ErasureTest.acceptedCodeEndsSuspensionAtOnce`. Cost: up to 16 records for each peer, in memory.
