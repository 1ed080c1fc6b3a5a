# A sliding sync client kept an invite that was accepted on another device

- **Found by** the tester of the clients.
- **How it showed.** The joined room was outside the client's ranges, so the client got neither the join nor a later leave. Knocks did the same.
- **Cause.** The batch dropped the invite from the token at the join, and the room was not among the sent ones. Nothing recorded that the client held it.
- **Fix.** A joined room whose invite is in the token is selected whatever the ranges. The invite stays in the token until the room or its leave is sent, also if a full response defers it.
- **Test.** `SlidingSyncTest.joinThatEndsASentInviteOrKnockArrivesOutsideTheRange` and `joinsThatExceedOneResponseAllEndTheirInvites`.
- **Cost.** One window outside the ranges for each such join.
