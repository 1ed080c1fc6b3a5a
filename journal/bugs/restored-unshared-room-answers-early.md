# A restored server did not wait for a room that its backup did not share

- **Found by** the record check.
- **How it showed.** 403, 404, a short member list and a duplicate message, before the first list arrived.
- **Cause.** The members on the old disk decided which rooms wait.
- **Fix.** After a loss every held room waits for the peers that are connecting or answering (`RoomRecovery.awaitsOtherHolder`).
- **Test.** `RecoveryPropertyTest`.
- **Cost.** That of [the comparison with every server](restore-in-split-loses-rooms.md).
