# A message stayed deleted in a client after its automatic seal was lifted

Found by independent testing of the link and seal fixes. A matrix-js-sdk client showed a message, got a synthetic redaction for a provisional seal, and kept it redacted after the lift.

**Cause.** The lift sent the message again under its own ID, and a client ignores an ID that it knows.

**Fix.** If the server could have shown the message before the seal, the response after the lift is `limited` and does not have it. The client drops its timeline, and `/messages` serves the text.
[lift-repeats-synced-message.md](lift-repeats-synced-message.md) has the mechanism. Sending no redaction for a provisional seal was rejected: a hostile user's void messages would stay in clients.

**Test.** `AutoSealTest.liftResetsTheTimelineOfAClientThatReceivedARedaction`.

**Cost.** A token does not say whether its client passed such a message before or under the seal. So both kinds get the limited timeline, and the second has the message only from `/messages`.

**Open.** A client that keeps its events across a limited timeline, as matrix-js-sdk does with `timelineSupport`, keeps the redaction. A later independent test showed that.
A redaction is the only way to hide an event in such a client, and nothing undoes it. A server cannot know whether a provisional seal will be lifted, so it errs either for lifted seals or for those that stay.
No other choice was built. `LiftedSealSyncTest.liftedMessageHasNoRedactionInAnyTimeline` is expected to fail.
