# A deferred profile change undid a leave

Found by independent testing of the recovery fixes. After a restore in a split, a stale member returned a room without the user's leave, and the server wrote a join with the new name.

**Cause.** One member's answer counted as the complete room.

**Fix.** The change is written once no uncompared server can hold a leave.

**Test.** `CatchUpTest.profileChangeIsWrittenToAReturnedJoinOnlyOnceNoLeaveCanBeMissing`.

**Cost.** Beside a dead server, a returned room keeps the old name for up to 7 days.
