# A dead server that shared nothing turned denials into 503 for a week

- **Found by** the tester of documented caveats.
- **How it showed.** After a restore, a non-member's read and an unknown event got 503.
- **Cause.** Nothing recorded which servers could hold lost events, so all were awaited.
- **Fix.** `RoomServerSet` is one replicated row with every server that has written a member event in a held room. Once the log is complete, only those are awaited. The others are still compared.
- **Test.** `LogCompletenessTest.deadServerDelaysDenialsOnlyIfItHasSharedARoom`.
- **Cost.** A new table, and 4 bytes for each server. A server that first shared a room after the last change that reached a replica is not awaited.
