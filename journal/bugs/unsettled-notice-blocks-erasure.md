# One unsettled notice blocked all later erasures on a departed server

**Found by** independent testing of the core. A server imported a truncated bundle and left. It answered the notice for an event that it lacked as unsettled for 7 days, and got no other notice meanwhile. It also signed no proof for its own users' texts.

**Cause.** A sender waited for one erasure event's settled answers before the next, and 32 unsettled notices filled the window that all rooms share. The bundle's heads stayed missing, because a departed server may not read them.

**Fix.** Any answer ends a delivery. The sender goes on, keeps its stored cursor at the first unsettled erasure event, and repeats those events in turn with a backoff.
An origin does not wait for events that the requester itself refuses to send, since the requester has judged the redaction with them.

**Not done.** Ending every refused transfer would let the origin sign for a requester that lacks a demotion among another server's missing heads
(`ErasureEvidenceTest.truncatedBundleBlocksNoErasureAfterARemoval`, expected to fail).

**Tests.** `FormerMemberErasureTest.unsettledNoticesDelayNoLaterOne` and `departedOriginSignsForTheWriterOfATruncatedBundle`.

**Cost.** After a restart, the notices that follow an unsettled one are sent again.
