# A reissued message was shown twice after a wipe or a restore onto a new disk

- **Found by** the recovery tester.
- **How it showed.** A rebuild sent the messages behind a final gap again. After the loss of that disk, a backup with the waiting events sent them a third time, and originals that a backup or a late member returned stayed beside their copies.
- **Cause.** Only the disk had `REISSUED_EVENTS`, which maps an original to its copy.
- **Fix.** The table is in the server log, and a returned row erases its original. A restored disk reissues nothing before its replicas have answered. A row can now outlast its copy, so it counts only while the room holds the copy.
  The tester of the operator's tools found that loss independently: after a second damage, a restore erased 256 originals whose copies were destroyed.
  The test also showed that originals which returned in one pack were not erased before the next append, because the room was marked only after its listeners had run.
- **Test.** `ReissuedEventRecoveryTest`. Three of its tests fail without the fix; the fourth guards against the erasure of the only copy.
- **Cost.** One record for each reissued event. After a restore, an unreachable replica delays the reissue as an unreachable member does.
- **Limit.** A restore over data that only an earlier release has opened does not keep that data's rows.
