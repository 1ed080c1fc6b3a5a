# A message stays deleted in a client after its automatic seal is lifted

Open. The tester of the link and seal fixes found it. `AutoSealTest.liftResetsTheTimelineOfAClientThatReceivedARedaction` is expected to fail. No fix was tried.

1. In a split, `north` bans a user of `south` and has a provisional seal of that user. The script writes the seal with the documented content, as `storedSealIsLiftedAfterAStartOnlyIfItIsAutomatic` does.
2. The user sends a message. An unchanged matrix-js-sdk client of another user of `south` shows it.
3. The split heals. The client gets a synthetic redaction. About 30 s later, `north` lifts the seal by itself.
4. `/messages` has the text, and the client does not. `--control` omits the seal.

**Cause.** `RoomUpdate.addLiftedEvent` (`RoomUpdate.java:382`) sends the message again under its own ID. The client knows that ID and has redacted it, so it ignores the copy.
351f55b therefore helps only clients that never saw the message. Any server that receives a void message before the seal has the other kind.
A `limited` timeline after such a lift, or no synthetic redaction for a provisional seal, would avoid this.

**Elsewhere.** By reading, the web client skips known IDs too (`web/src/main/model/timeline.js`, `#applyLiveEvents`). It was not run.

**Release d310361.** It has no automatic lifts. It keeps such a message hidden until a moderator lifts the seal, and then tells no client.
