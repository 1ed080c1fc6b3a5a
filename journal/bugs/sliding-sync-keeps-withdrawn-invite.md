# Sliding sync listed a left room as invited for good

- **Found by** the device tester.
- **How it showed.** A user left and was invited between two requests, and the invite ended before the next.
- **Cause.** The leave was labeled with the present membership, although the token had not recorded that invite.
- **Fix.** A left room is labeled `leave`. The invite follows in its own entry.
- **Test.** `SlidingRoomTest.leaveIsNotLabeledWithALaterInvite`.
- **Cost.** None.
