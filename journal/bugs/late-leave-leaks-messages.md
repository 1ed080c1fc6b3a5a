# An account's next holder read messages from after the deactivation

Found by an independent review of the deactivation IDs, on real servers. The leave waited for a recovery, and the reactivated user read up to it as a former member.

- Cause: the room was marked as forgotten only if the reactivation preceded the leave, and any later invite removed the mark.
- Fix: `ReadAccess` gives a reactivated user nothing for a join that a deactivation has ended, in any order of steps.
- `/messages` answers such a former member with an empty page. A 403 broke programs that read an earlier room, which worked in the previous release.
- A deactivated user looks joined for up to 7 days after a loss while any server of the directory is down (`leaveWaitsForNoServerOutsideTheRoom`, expected to fail).
  A shorter wait [canceled lost redactions](deactivation-leave-cancels-lost-redaction.md).
- Tests: `ReactivationTest.lateRemovalGivesNoMessageToTheNextHolder`, `earlierRoomHasAnEmptyHistory`.
- Cost: a reactivated user reads no earlier room until they join it again, also after a prompt leave. With the visibility `joined` or `invited`, the earlier membership's events stay hidden then too. Other members still see the user as joined while the leave waits.
