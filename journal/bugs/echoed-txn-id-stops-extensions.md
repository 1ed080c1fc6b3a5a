# An echoed `txn_id` made a sliding sync client stop asking for extensions

- **Found by** the client tester, by replaying the rule of matrix-rust-sdk.
- **How it showed.** The client omitted `enabled` after the echo, and got no to-device messages.
- **Cause.** The echo says that parameters are sticky, and they are not.
- **Fix.** It is not echoed. matrix-js-sdk does not read it.
- **Test.** `SlidingRoomTest.transactionIdIsNotEchoedBecauseNoParameterIsSticky`.
- **Cost.** Such a client repeats its parameters.
