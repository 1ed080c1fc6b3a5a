# A server never started again if it stopped soon after deleting a room

- **Found by** the core tester.
- **How it showed.** A stop within 30 s of deleting a forgotten room with an undelivered kick made every start end in a `NullPointerException`.
- **Cause.** `InviteMigration` required the room of each outbox row, and a deleted room's rows stay until a sweep that the start never reached.
- **Fix.** It skips such rows. The other lookups by room number that require a room read tables or sets that the deletion clears at once.
- **Test.** `RoomTombstoneTest.serverStartsBeforeTheSweepOfAnUndeliveredKick`.
- **Cost.** None. A server that is in this state starts.
