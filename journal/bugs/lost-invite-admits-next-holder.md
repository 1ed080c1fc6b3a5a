# A lost invite admitted an account's next holder

Found by independent testing of the account fixes; d310361 has it too. A restore in a split lost a delivered invite. The user was deactivated and reactivated for another person, who then joined the private room on that invite.

- **Cause.** Only its timestamp tells such an invite from a new one, and that cutoff ended with the recovery. A recovery fetches no room in which the server has only an invite.
- **Fix.** The cutoff stays. A deactivation sets it too, and so does either command after the recovery, until a restart. A delivered invite is declined once a join attempt has fetched its timestamp.
  An invite that follows a member event with the last deactivation ID, such as the decline, is exempt, so any clock can repeat it.
- **Rejected.** Keeping the cutoff only for the rooms that the server lacks. It needs a stored list of rooms, and leaks in a held room whose invite returns after the recovery's timeout. Exempting single invites of compared rooms [leaked too](lost-invite-kept-in-followed-room.md).
- **Tests.** `ReactivationTest.lostInviteThatArrivesAfterTheRecoveryIsEnded`, `deactivationAfterTheRecoveryEndsALostInvite`, `lostInviteThatIsDeliveredAgainIsDeclinedAfterAJoinAttempt`, `repeatedInviteWithASlowClockIsKept`.
- **A restart between the recovery's end and the deactivation** set no cutoff, because the store had no record of the loss. The counter `loss_ts` now keeps the time at which a loss was noticed, and a later run uses it as the cutoff.
  A check every 500 ms writes it, so a wiped server that recovers and stops within that time records nothing.
  Tests: `deactivationAfterTheRecoveryAndARestartEndsALostInvite`, whose fake recovery now reports the loss as the real one does, `inviteWithASlowClockIsKeptLongAfterALoss`, `RestoreAccessTest.lostInviteAdmitsNoNextHolderAfterARestart`.
  A cutoff at every deactivation would decline invites from slow clocks on servers that lost nothing.
- **Open.** A lost invite whose sender's clock was [ahead of the cutoff](fast-clock-invite-admits-next-holder.md) is kept.
- **Cost.** The first invite from a [slow clock](reactivation-declines-new-invite.md) is declined after the recovery too. An invite that is delivered again is listed, with the room's name, until the first join attempt.
