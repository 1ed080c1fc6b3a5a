# A redacted join outlasted a deactivation and a reactivation

Found by the reviewer of the deactivation IDs, on real servers. The join returned after both, on a server that was restored in a split, and the next holder read the room.

- Cause: an erased join lists no deactivation IDs, and the reactivation could not record a join that the server lacked.
- Fix: a join that returns after a deactivation of the same run precedes it, so the account records it as ended.
- Test: `ReactivationTest.erasedJoinThatReturnsAfterAReactivationIsEnded`.
- Open: after a restart between the deactivation and the return, the erased join may as well be the present holder's, and is kept (`erasedJoinThatReturnsAfterARestartIsEnded`, expected to fail). Ending all such joins would remove present holders.
