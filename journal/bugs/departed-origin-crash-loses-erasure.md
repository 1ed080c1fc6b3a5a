# A departed origin lost its erasure in a crash

Found by independent testing of storage. The origin returned its proof before its own erasure was on the disk. After a kill it kept 29 of 30 texts, and nobody asked again.

The receipt now waits for a sync, like the receipts of invites and offers (`ProofSigner.handleRequest`). No test had crashed an origin just after its answer.
Test: `ContestedErasureTest.departedOriginKeepsErasureThroughPowerLoss`. Cost: one sync for each batch of requests.
