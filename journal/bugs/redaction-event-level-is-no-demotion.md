# A demotion below the level for sending redactions did not cancel them

Found by an independent review of the erasure fixes. In a room with `events_default: 75`, a moderator was lowered to 50 in a split, and the concurrent redactions erased five messages.
The view rules, the simulator and the checker all compared only the `redact` level, although authorization also needs the level of the type `m.room.redaction`.

The loss of either level is now a revocation, whether the user's level falls or the threshold rises. No verdict changes, but such a redaction that is not yet erased stops taking effect.
The tests are `ContestedErasureTest.lossOfLevelForSendingRedactionsIsADemotion` and `checker/test/canceled-redaction.test.js`.

**Cost.** A text that such a redaction hid is shown again, and must be redacted once more.
