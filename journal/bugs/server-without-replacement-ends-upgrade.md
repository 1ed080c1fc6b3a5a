# A banned user ended an upgrade whose room their server had never received

- **Found by** a tester of room upgrades.
- **How it showed.** The withdrawal got 200.
- **Cause.** The check was skipped without the replacement, so that a tombstone for a lost room stayed removable.
- **Fix.** Such a server refuses all but the upgrader and higher users, also for a later room of the chain. The others regain the right when the key of the upgrader's server is revoked.
- **Test.** `UpgradeLinkTest.bannedUserWhoseServerLacksTheReplacementEndsNoUpgrade` and `tombstoneForALostRoomIsRemovableAfterTheRevocationOfItsServer`.
- **Cost.** An equal of the upgrader cannot remove a tombstone that names no existing room.
