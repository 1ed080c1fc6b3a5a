# A restore revived a stored leave that a later join had replaced

- **Found by** a reading of the code.
- **How it showed.** A backup held the [stored leave](deferred-leave-undoes-join.md) of a kicked user. A heal canceled the kick, and the user's waiting join succeeded without an event. With the backup's row, the server wrote the leave.
- **Cause.** The deletion of the row was the join's only trace.
- **Fix.** The join marks the row as canceled, and `weft restore` copies such rows from data that continues the backup. To copy every deletion would also drop a leave that was written and then lost.
- **Not covered.** Without that data, the join is lost like any write that reached no other server.
- **Test.** `DeferredLeaveTest.restoreRevivesNoLeaveThatAJoinWithoutAnEventHasReplaced`.
- **Cost.** At most one row stays for each user and room.
