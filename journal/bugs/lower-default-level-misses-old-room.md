# A lower default level does not bind in the old room

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of rights (RIGHT-30).
- **How it shows.** After `users_default` falls from 50 to 0 in a replacement, its members can still change the old room's state. So can a user who is demoted from that default to 0.
- **Cause.** `BackwardLevels` repeats only the entries of users above the default level.
- **Attempt.** 515a447f repeated `users_default` like a user's entry, and then the entries of all users above 0. It passed eleven tests. Its tester then showed four regressions on real servers, so it was undone, with the tests of its mechanism:
  - Between the two events, a moderator who kept their level had 0. That canceled their concurrent bans and redactions, and a redacted text returned.
  - Thresholds that fell with the default stayed, so members could not redact their own old messages.
  - After a withdrawal, the next replacement inherited the levels that had closed a room of `org.dunmore.weft.2`.
  - A promotion that a heal canceled stayed in the old room, and its user's ban was copied.
- **Why not a second attempt.** The default, the entries and the thresholds would have to change in one event, and a copy's mark names one original. The old bug has a plain remedy, and the regressions had none.
- **Tests.** `UpgradeRevocationTest.lowerDefaultLevelOfTheReplacementBindsInTheOldRoom` and two of `UpgradeDefaultLevelTest` are expected to fail. Its `lowerDefaultLevelLeavesMembersTheRightToRedactInTheOldRoom` guards against the second regression.
