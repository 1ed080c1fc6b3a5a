# A hidden room that was joined again had no state in /sync

Found by an independent review of the deactivation IDs, on real servers. The user search also listed the members of a hidden private room.

- Cause: `SyncRegistry`, `EarlierJoins` and `UserSearch` read the stored membership, which has the earlier holder's join.
- Fix: they skip hidden member events. It has no cost.
- Tests: `ReactivationTest.hiddenRoomThatIsJoinedAgainSyncsWithItsState` and `userSearchOmitsAHiddenRoom`.
