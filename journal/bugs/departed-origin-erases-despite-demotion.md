# A departed origin erased although it held the demotion

Found by independent testing of earlier suspicions. It is [the same bug](origin-erases-despite-known-demotion.md) with an author who had really left, so a refusal by joined origins alone misses it.
The origin now offers its tips to the requester, and signs only a request that follows their confirmation. Tests: `ContestedErasureTest.originThatHoldsDemotionIgnoresQueuedRequest` and
`departedOriginPassesDemotionToRequester`. Cost: one offer for each tip, and one repeated request, on each connection.
