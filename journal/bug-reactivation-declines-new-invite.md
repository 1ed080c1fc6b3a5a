# A reactivated user's new invite is declined if the inviter's clock is slow

Found by the reviewer of the deactivation fixes, on real servers. The inviter could not invite the user until its clock had passed the reactivation.

- **Cause.** A reactivation after a loss ends the invites with an earlier timestamp.
- **Fix.** An invite that follows the decline is kept whatever its timestamp, so the inviter can repeat it.
  An invite is also kept, and recorded in the account, if it arrives after the comparison with every server, in a room that has a local join from before the cutoff. A lost one would have returned by then.
- **Tried.** Clearing the cutoff at the end of the recovery [gave lost invites to the next holder](bug-lost-invite-admits-next-holder.md), and was undone. Keeping it for all rooms declined the first invite in followed ones too.
- **Tests.** `ReactivationTest.inviteWithASlowClockIsKeptAfterTheRecovery`, `repeatedInviteWithASlowClockIsKept`, `inviteWithASlowClockIsKeptWithoutALoss`.
  `lostInviteOfAFollowedRoomIsEndedAfterTheRecoveryTimesOut` and `lostInviteIsEndedInARoomThatIsJoinedAfterTheReactivation` bound the exemption.
- **Cost.** One write of the account for each such invite, up to 256.
- **Open.** The first invite is still declined in other rooms (`inviteWithASlowClockIsKeptInAnUnfollowedRoom`, expected to fail), and [during the recovery](bug-repeated-invite-stays-hidden-in-recovery.md). The server receives the same from a lost invite: an event with an earlier timestamp that cites nothing after the backup.
- **Cost.** No format or protocol change. The inviter must send that first invite again.
