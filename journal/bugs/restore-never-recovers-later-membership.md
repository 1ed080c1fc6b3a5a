# A restore never got back a membership that began and ended after the backup

- **Found by** the record check.
- **How it showed.** If the backup held the room, left or with no other member, later messages were 404 for good, and a removed user stayed joined.
- **Cause.** For a removed server, any stored copy of the room counted as holding its last event. The rest was left to replication, which runs only between joined servers.
- **Fix.** The listed removal itself must be held, and the listed events of a held room are fetched from any peer. That also resumes a left room's recovery after a crash.
- **Test.** `RecoveryPropertyTest`, `UncomparedServerTest.wipedServerThatIsKilledInALeftRoomsRecoveryFinishesIt`.
- **Cost.** One proof and one fetch at a start, for each room that lacks the removal.
