# A restore made an active user leave their rooms

Found by an independent review of the deactivation IDs, on real servers. After a start on an empty disk and a later restore, a once reactivated user left every room that they had joined or updated meanwhile.

- Cause: the account on the empty disk had no deactivation IDs, so its joins listed none, and the backup's account took them for an earlier holder's.
- Fix: a restore over data that does not continue the backup records that data's current joins in the account (`kept_event_ids`), if the user is active in both. The next deactivation clears the list.
- Test: `ReactivationTest.restoreKeepsTheJoinsOfDataThatLackedTheDeactivation`.
- Cost: such a restore opens the replaced rooms. If those are unreadable, the joins still end (`restoreKeepsTheJoinsOfLostDataThatLackedTheDeactivation`, expected to fail). Nothing shows who held the account on the replaced data, so its joins are kept even if an earlier holder wrote them.
- Tried for lost data: keeping a join without the last ID if its timestamp follows the deactivation. The test passed, but an earlier holder's lost join from a fast clock then gave a private room to the next holder (`lostJoinWithAFastClockIsEnded`).
