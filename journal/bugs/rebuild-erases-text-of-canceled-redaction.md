# After a rebuild, the origin erases a topic whose redaction was already canceled

Fixed in 0.6.0 ([how](../reissue-of-state.md)).

- **Found by** a tester of the fixes, on real servers.
- **How it shows.** In a split, the origin demotes a moderator, who redacts its topic and a message. After the heal, the origin shows both. The moderator's server stops, the origin is rebuilt with a gap before all these events, and the loss is accepted. When that server returns the events, the topic is empty and erased on all servers, without a quarantine. The origin also still hides the message, which the others show.
- **Cause.** `CanceledEvents.isDemoted` reads only the room's state, not a demotion that waits behind the gap too. So `EventReissuer.reissueEvent` copies the remnant, and `ReissueReview.isCopyOfRemnant` takes that as an erasure. Without [that rule](erased-state-original-returns.md), the current topic is empty too, but the original keeps its text.
  By the code, a waiting ban or kick of the moderator has the same effect, and so have other state events than a topic.
- **Not fixed.** It was found too late for an attempt. A fix must tell whether a waiting revocation is concurrent with a waiting redaction or follows it. A wrong answer publishes redacted text.
- **Test.** `LateMemberErasureTest.originalWhoseRedactionADemotionCanceledKeepsItsText`, which is expected to fail. `originalWithoutARedactionKeepsItsText` is its control.
