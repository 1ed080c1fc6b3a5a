# A rule change right after a start updated no unread count

- **Found by** the client tester.
- **How it showed.** A user unmuted a room before the first sync of a run, and the running client kept 0.
- **Cause.** Only the rooms of users who had synced in this run were marked as changed.
- **Fix.** A change of the rules loads its user.
- **Test.** `ResumedSyncTest.ruleChangeBeforeTheFirstSyncOfARunUpdatesTheCount`.
- **Cost.** None.
