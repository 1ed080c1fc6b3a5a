# One user's chain of upgrades stalled the server

- **Found by** the core tester.
- **How it showed.** With 100 empty rooms linked by predecessors and tombstones, another user's sends took 13 s, also after a restart. Another server could have a user joined to any number of rooms.
- **Cause.** The limit of 32 rooms was counted from a first room that was itself found within 32 steps, so it never applied. Each migration read the tombstones of the whole chain thousands of times.
- **Fix.** A room with 32 predecessors has no tombstone in force. The search for a migration's rooms reads each room's tombstones once.
- **Test.** `ClaimedPredecessorTest.chainEndsAtItsLimitInAnyOrderOfTombstones`.
- **Cost.** The 33rd upgrade of a room gets 403.
