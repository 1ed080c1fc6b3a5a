# During a recovery, no repeated invite with a slow clock reaches a reactivated user (open)

Found by independent testing of the account fixes, on real servers. The invites stay hidden, and each join gets 403, until the inviter's clock passes the reactivation or the recovery ends.

- **Cause.** An invite is exempt from the [loss cutoff](reactivation-declines-new-invite.md) after a decline, which waits for the recovery.
- **Rejected without a run.** Exempting an invite that replaces another: both may be lost ones. Declining at once: the leave would undo lost events that are concurrent with it.
- **Tests.** `ReactivationTest.repeatedInviteWithASlowClockIsKeptDuringTheRecovery` and `inviteWithASlowClockIsKeptDuringTheRecovery`, both expected to fail.
