# A top-level server had a member's event erased without a redaction

Found by reading, and reproduced by independent testing of the core with a hostile peer. A joined origin signed any erasure request of a top-level server.

It now signs none, over a link or from a bundle, because it receives the redaction itself: see [the fix](origin-erases-despite-known-demotion.md), which also has the cost.
Test: `ContestedErasureTest.joinedOriginSignsNoRequest`.

A departed origin still signs for a top-level server without seeing the redaction. Sending it along would prove nothing, since that server can write one at will and never publish it.
