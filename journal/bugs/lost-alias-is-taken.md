# A lost alias was taken while only an unknown replica held it

- **Found by** a review of the [two stages](../log-completeness.md#two-stages).
- **How it showed.** The named replicas had answered, and one that was chosen in a split had not. A new room got the lost alias, and kept it at the merge.
- **Cause.** A new alias waited only for the first stage, although it destroys the lost row.
- **Fix.** A client's new alias waits for every server, as a registration does. An application service waits only for the named replicas.
- **Test.** `IncompleteLogTest.aliasThatOnlyAnUnknownReplicaHoldsIsNotTaken`.
- **Cost.** After a loss, any dead server delays new aliases for up to 7 days, unless the operator revokes its key or accepts the loss. A lookup of such an alias still gets 404 meanwhile.
