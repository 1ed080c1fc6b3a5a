# A restore or a wipe dropped a leave that followed a kick

- **Found by** the audit tester, on real servers.
- **How it showed.** A user left after a kick in a split. After a restore of that server, the heal canceled the kick, and the user was joined again.
- **Cause.** `DEFERRED_LEAVES` named a length of the log, so it could be neither replicated nor rebuilt.
- **Fix.** A row names the IDs of the latest 64 joins and invites that it ends, and is in the server log. A row of format 7 is converted when its room is next checked.
- **Test.** `DeferredLeaveTest.restoreKeepsALeaveThatFollowedTheBackup` and `leaveOfDataFormat7Holds`.
- **Cost.** One record in the server log for each such leave.
