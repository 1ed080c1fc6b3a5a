# A reactivated user's new invite is declined if the inviter's clock is slow

Found by an independent review of the deactivation fixes, on real servers. The inviter could not invite the user until its clock had passed the reactivation.

- **Cause.** A reactivation after a loss ends the invites with an earlier timestamp.
- **Fix.** An invite that follows the decline is kept whatever its timestamp, so the inviter can repeat it.
- **Tried.** Clearing the cutoff at the end of the recovery [gave lost invites to the next holder](lost-invite-admits-next-holder.md), and was undone. So was an [exemption for compared rooms](lost-invite-kept-in-followed-room.md).
- **Tests.** `ReactivationTest.repeatedInviteWithASlowClockIsKept`, `inviteWithASlowClockIsKeptWithoutALoss`.
- **Open.** The first invite is still declined (`inviteWithASlowClockIsKeptAfterTheRecovery`, expected to fail). The server receives the same from a lost invite: an event with an earlier timestamp that cites nothing after the backup.
- **Cost.** No format or protocol change. The inviter must send that first invite again.
