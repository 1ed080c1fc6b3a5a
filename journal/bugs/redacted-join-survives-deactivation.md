# A redacted join outlasted a deactivation and a reactivation

Found by an independent review of the deactivation IDs, on real servers. The join returned after both, on a server that was restored in a split, and the next holder read the room.

- Cause: an erased join lists no deactivation IDs, and the reactivation could not record a join that the server lacked.
- Fix: a join that returns after a deactivation of the same run precedes it, so the account records it as ended.
- Test: `ReactivationTest.erasedJoinThatReturnsAfterAReactivationIsEnded`.
- After a restart, and for a lost invite: a reactivation on a server that may lack events stores its time, and ends the invites and erased joins with an earlier timestamp. Ending all erased joins would remove present holders.
  The stored time is lowered when the clock steps back. Tests: `erasedJoinThatReturnsAfterARestartIsEnded`, `inviteThatWasLostAtTheReactivationIsEnded`, `inviteAfterAReactivationInARecoveryIsKept`.
- Cost: one write of the account for each returned join, and the account field `loss_cutoff_ts`. After such a reactivation, a first new invite is declined if its sender's clock is still before that time.
  A lost event whose clock was ahead of that time is kept.
