# A reactivated user's new invite was declined if the inviter's clock was slow

Found by the reviewer of the deactivation fixes, on real servers.

- **Cause.** A reactivation during a recovery ends the invites with an earlier timestamp. That cutoff stayed after the recovery, when no lost invite can return.
- **Fix.** The first sweep after the recovery records the ended events, and clears the cutoff.
- **Test.** `ReactivationTest.inviteWithASlowClockIsKeptAfterTheRecovery`.
- **Open.** During the recovery such an invite is still declined (`inviteWithASlowClockIsKeptDuringTheRecovery`, expected to fail). Keeping it would also give a lost invite to the next holder.
- **Cost.** One write of the account.
