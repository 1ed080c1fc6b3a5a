# After a restore, a sliding sync client kept a room that its user had left and forgotten

- **Found by** a review of the fixes for sliding sync.
- **How it showed.** The room was outside the ranges, and no `leave` arrived.
- **Cause.** A join that returned after the loss replays its room. For a forgotten room the replay was skipped, and with it the `leave`.
- **Fix.** Such a room is closed without its events.
- **Test.** `UndeliveredLeaveTest.slidingClientGetsTheLeaveOfAForgottenRoomAfterARestore`.
- **Cost.** None.
