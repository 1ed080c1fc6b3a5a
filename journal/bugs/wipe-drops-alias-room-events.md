# A bridge lost the events that returned before its alias

- **Found by** the connectors tester.
- **How it showed.** A wiped server reached a member of the room 15 s before its replica. The bridge got none of ten messages.
- **Cause.** The cursor passed every room that concerned the service in no way at that time.
- **Fix.** It stays while the log is incomplete and the service has an alias namespace. A returned alias wakes the room.
- **Test.** `ApplicationServiceTest.eventThatReturnsBeforeItsRoomsAliasIsDelivered`.
- **Cost.** None. If the room also names a user of the service, the cursor still moves.
