# After a wipe, a gapless client skipped messages if its user had rejoined

Found by the record check. The client got one limited window in place of 50 messages and a redaction.

**Cause.** Only the user's latest join decided whether a room is replayed.

**Fix.** Any returned join that the client may know decides it, also one that resolution dropped. The latter ends in the `leave` section.

**Test.** `ResumedClientTest.gaplessClientMissesNothingAfterAWipeAndARejoin` and `joinThatWasDroppedDuringAWipeEndsInTheLeaveSection`.

**Cost.** After a loss, a room without a cursor has its new state events scanned.
