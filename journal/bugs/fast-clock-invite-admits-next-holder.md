# A lost invite from a server with a fast clock admits the account's next holder (open)

Found by independent testing of the account fixes, on real servers. The inviter's clock was 10 minutes ahead. Within that time the invitee's server was restored in a split, and the account changed its holder, who then joined the private room.

- **Cause.** The [loss cutoff](lost-invite-admits-next-holder.md) compares the inviter's timestamp with the local clock. A slow local clock has the same effect.
- **Tried.** Ending an invite that arrives during the recovery with a timestamp over 5 s in the future. The test passed, but new invites from that clock were refused too (`inviteWithAFastClockIsKeptDuringTheRecovery`), and a recovery can last 7 days.
  It also misses a lost invite that returns after its timestamp has passed.
- **Not tried.** A restore over a continuation could copy the IDs of the pending invites into the account, for its next deactivation to end. That needs a new stored field in every account, and does not cover a wipe.
- **Rejected without a run.** A margin on the cutoff would decline new invites from right clocks.
- **Test.** `ReactivationTest.lostInviteWithAFastClockIsEnded`, expected to fail.
