# Older data of format 5 ends the rooms of a user whom format 5 reactivated (open)

Suspected in independent testing of the operator's tools, and reproduced on a real server. A disk snapshot shows a user as deactivated, and the backup follows the reactivation.
Restoring the backup over the snapshot deactivates the user, who leaves all rooms. The release with format 5 does the same.

- **Cause.** A reactivation of format 5 leaves no record, so the backup's account equals one from before the deactivation. An account that was [created again](restore-ends-rooms-of-recreated-account.md) has the same problem, because a deactivation of format 5 has no time.
- **Considered, not built.** Each deactivation of format 5 in diverged data could count as unconfirmed. One that really followed the backup would then end no room, and a reactivation would give those rooms to the next holder.
  A join that only the backup holds proves no order either: the replaced data may have lost it before the deactivation.
- **Test.** `ReactivationTest.deactivationOfOlderFormat5DataEndsNoRoomOfAReactivatedAccount`, expected to fail.
