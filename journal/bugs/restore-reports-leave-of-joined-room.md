# A restore in a split reported a leave of a joined room

- **Found by:** an independent review of the recovery fixes.
- **Symptom:** `/sync` had a joined room in `leave` until the heal, if an invite to it had ended before the backup.
- **Cause:** A token whose list of invites is lost gets all recorded ends, but the disk lacked the later join.
- **Fix:** An end from before the server's start waits while the room may lack events, for local and remote invites. Later ends do not wait, because a server that is down can keep that condition true for days. The token counts the waiting ends; with its one number alone, a later end skipped them. Forgotten rooms are skipped.
- **Test:** `RolledBackTokenTest.inviteThatEndedBeforeTheBackupEndsNoLaterJoin` and `endOfARemoteInviteWaitsForTheRecoveryOnlyIfItPrecedesTheStart`, `laterEndOfARemoteInviteIsSentOnceAndSkipsNoWaitingOne`; `EndedInviteTest`.
- **Cost:** One more byte in a token whose list was lost. An invite that ended before the start stays listed until the recovery ends.
