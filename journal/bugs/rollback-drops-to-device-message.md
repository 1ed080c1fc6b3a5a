# After an undetected rollback, messages for a later device were dropped

- **Found by** the tester of the operator's tools.
- **How it showed.** A device had logged in after the snapshot. Its login returned, but its room keys did not. In a split its token also got 401.
- **Cause.** An unknown device or token counted as absent unless a loss was already known.
- **Fix.** Until a replica has ruled out a rollback, messages for unknown devices and for `*` are kept, and a token of which the disk has no record gets 503.
- **Test.** `OutdatedDiskTest.undetectedRollbackDropsNoMessageForALaterDevice`.
- **Cost.** A server that has reached no replica since its start answers an invented token with 503, until the replicas are revoked or a loss is accepted. A token whose logout is in the server log still gets 401. It keeps up to 16 MiB of such messages for each source, and drops further ones: a dead replica must not stop a queue.
