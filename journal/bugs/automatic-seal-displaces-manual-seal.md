# An automatic seal displaced a concurrent seal by hand, and then lifted it

- **Found by** the moderation tester.
- **How it showed.** After a heal, messages that a moderator had sealed were shown, and 30 s later the user was unsealed. Of two concurrent seals by hand, the winner showed what the other hid.
- **Cause.** All seals have one register value, so the order selected one, and only the state's seal voided events.
- **Fix.** In a room with registers, every valid seal that no valid event of its key follows is in force (`ConcurrentSeals`). No server lifts a provisional seal beside one that is not. Writing the lost seal again was rejected: a new seal has the hidden messages in its past, and shows them.
- **Test.** `ConcurrentSealTest`, `AutoSealTest.provisionalSealEndsNoConcurrentSealByHand`, and one in the checker's `moderation.test.js`.
- **Cost.** State and verdicts are unchanged. A server of 0.4.0 shows the messages that only the losing seal voids, and still lifts its own provisional seal.
