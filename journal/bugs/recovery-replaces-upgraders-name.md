# An upgrade during a recovery dropped the upgrader's name for the room

- **Found by** the client tester.
- **How it showed.** The replacement had the global name once the recovery ended.
- **Cause.** The first join of a new room was not recorded as written since the data loss, so it counted as a returned event.
- **Fix.** An upgrade records it.
- **Test.** `RoomDisplayNameRecoveryTest`.
- **Cost.** None.
