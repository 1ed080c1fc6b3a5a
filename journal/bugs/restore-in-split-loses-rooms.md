# A server that was restored in a split never got some rooms back

- **Found by** independent testing of the operator's tools.
- **How it showed.** A restore while one link was down and another up. Rooms newer than the backup, which one side had left, gave 403 for good, and the status said that the recovery had finished.
- **Cause.** The sweep dropped a peer after one failed dial, and any one list ended the recovery. The holder had no reason to dial.
- **Fix.** `UncomparedPeers` stores which servers have been compared since the loss: their list has ended, their tags are back, and all listed events are held.
  The others are dialed until then, across restarts. The compared servers are stored, not the others, because an old directory lacks servers. A suspected loss starts the same
  comparison, since a wiped server in a split has no proof. Meanwhile a 403 or 404 that a lost event could explain becomes 503. Seven days of running time, not of the wall clock, end that
  for a dead server. The first version did not request a sync for its progress, and a crash in the simulator lost four days of it.
- **Test.** `RecoveryPropertyTest` draws the backup point, the cuts, the order of answers and a restart. The older tests missed the bug because their rooms were shared in the backup and at the restore,
  so a member always dialed, and because no simulated restore was a known loss. `UncomparedServerTest` covers the timeout, revocation, and a backup taken in a recovery.
- **Cost.** Beside a dead or silent server, those denials take 10 s and are 503 for up to 7 days after a loss, unless its key is revoked. After a loss a held room waits at least 1.5 s at a start,
  and up to 10 s for peers that respond. A metered server pays one handshake for each server. One more row in the store, which older releases ignore. The wire format is unchanged.
