# An administrator's upgrade after a withdrawn one moved nobody

- **Found by** a tester of room upgrades.
- **How it showed.** The creator withdrew an upgrade and left. An administrator's upgrade closed the room and copied nothing, and each repetition created another room.
- **Cause.** Any `m.room.tombstone` in the state hid the substitute, even an empty or redacted one.
- **Fix.** A substitute counts if it follows the ended tombstone.
- **Test.** `UpgradeLinkTest.substituteAfterAWithdrawnUpgradeMovesTheMembers`.
- **Cost.** One more state lookup in a room with an ended tombstone.
