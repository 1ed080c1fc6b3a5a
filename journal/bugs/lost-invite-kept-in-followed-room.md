# A lost invite admitted the next holder to a room with a local member

Found by independent testing of the operator's tools, on real servers with right clocks. The inviter's server was down during the recovery, and its key was revoked to end it. In a second case, another local user joined the room after the comparison.

- **Cause.** To keep [new invites from slow clocks](reactivation-declines-new-invite.md), an invite was exempt from the loss cutoff if it arrived after the comparison with every server, in a room with an earlier local join. But a revoked server counts as compared, and a join does not show that a comparison covered its room. A display name change also ended the exemption wrongly.
- **Fix.** The exemption is undone: a leaked room is worse than an invite that must be repeated.
- **Tests.** `ReactivationTest.lostInviteThatArrivesAfterTheRecoveryIsEnded` and `deactivationAfterTheRecoveryEndsALostInvite`. The exemption's commit had moved them to a room without a local member, which hid this bug. They have their first room again.
- **Cost.** `inviteWithASlowClockIsKeptAfterTheRecovery` is expected to fail again.
