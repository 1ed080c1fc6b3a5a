# A clock correction turned a restored server's 503 into 403

- **Found by** independent testing of earlier suspicions.
- **How it showed.** After a start with the clock an hour behind, a joined user was told that they were not in the room.
- **Cause.** A timestamp decided whether a member event was written since the start.
- **Fix.** `AuthoredEvents` records the positions of what clients write. The room's length at the start would not do, because returning events follow it too.
- **Test.** `CatchUpTest.onlyALeaveSinceTheStartIsFinalWhateverTheClock`.
- **Cost.** Four bytes of heap for each state event that a client writes.
