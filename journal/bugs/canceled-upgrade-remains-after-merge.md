# A banned administrator stayed the creator of the remaining room

- **Found by** the core tester.
- **How it showed.** Two administrators upgraded a room on two sides, and the creator banned one on a third. If the upgraders' sides healed first, everybody could end in the banned user's room, where nobody could ban that user.
- **Cause.** The tombstones that merge two upgrades are events of other users, so the ban did not cancel them, and nothing withdrew them.
- **Fix.** A server with a member who may upgrade replaces a tombstone that names the room of a canceled upgrade: by one for the upgrade in force, or by a withdrawal, after which the room is reopened.
  A withdrawn merge is not repeated, because a server that lacks the ban would otherwise undo each repair.
- **Test.** `CanceledConcurrentUpgradeTest`.
- **Cost.** Up to three state events. What members changed in the canceled room stays there. The repair ends at a room's 32nd tombstone, because a server of 0.4.0 can repeat the merge.
