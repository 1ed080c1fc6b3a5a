# An invite in a deleted and rejoined room made the server reload

- **Found by** the core tester.
- **How it showed.** The invite got no response, and all connections closed after an `IndexOutOfBoundsException`.
- **Cause.** `RemovalDelivery` kept the deleted copy for an undelivered kick, and read the new copy's positions from it.
- **Fix.** A room's deletion ends its offers. Members have confirmed the kick by then, and list it to its target.
- **Test.** `RoomTombstoneTest.undeliveredKickOfTheDeletedCopyDoesNotAffectTheNewOne`.
- **Cost.** None.
