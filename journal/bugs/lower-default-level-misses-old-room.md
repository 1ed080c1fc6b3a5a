# A lower default level did not bind in the old room

- **Found by** a tester of rights.
- **How it showed.** After `users_default` fell from 50 to 0 in a replacement, its members could still change the old room's state. So could a user who was demoted from that default to 0.
- **Cause.** `BackwardLevels` repeated only the entries of users above the default level.
- **Fix.** It repeats `users_default` like a user's entry, and then the entries of all users above 0. A user whose entry was removed follows the default. The replacement's creators get an entry with the former default, because the upgrader writes the copies.
- **Test.** `UpgradeRevocationTest.lowerDefaultLevelOfTheReplacementBindsInTheOldRoom` and `UpgradeDefaultLevelTest`.
- **Cost.** One more levels event in each old room, and one for each user who keeps a higher level only by an entry of the replacement.
