# An administrator who was demoted in the replacement ended the upgrade

- **Found by** the core tester.
- **How it showed.** The user withdrew the old room's tombstone and upgraded it again, and every member was moved to a room that the user had created.
- **Cause.** Only bans were repeated in the old room, so every other loss of a right left the old level in force.
- **Fix.** Demotions and kicks lower the level in the old rooms too, whose own rules then refuse or cancel the withdrawal. No event can demote a creator or the upgrader's equal there, so a server also refuses the request of its own user.
- **Test.** `UpgradeRevocationTest.userWhoIsDemotedInTheReplacementMovesNobody`, `revocationInTheReplacementCancelsAConcurrentWithdrawal` and `formerCreatorWhoIsDemotedInTheReplacementEndsNoUpgrade`.
- **Cost.** Up to two events in each old room for a demotion. A creator or an equal can still withdraw in a split, or from a hostile server; in one room nobody could have demoted them.
