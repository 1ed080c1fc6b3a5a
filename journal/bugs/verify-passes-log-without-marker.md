# Verification passed a truncated log if `CONFIRMED` was missing too

- **Found** in the journal's own list of limits.
- **Cause.** A directory without the marker counted as a backup, and a truncated log looks like an interrupted write. A start beside a damaged marker recorded no loss at all.
- **Fix.** A directory that a server has run on has the file `IDENTITY` and a run without an end. A checkpoint lacks the first, and a backup the second. With both and no intact marker,
  `weft verify` fails and a start records `damaged_log`. A search for an incomplete last record would miss a cut between two records.
- **Not covered.** Formats up to 5 list no runs.
- **Tests.** `LogDamageTest.truncatedLogFailsVerificationWithoutTheCommitMarker`, `emptyLogIsALossBesideADamagedCommitMarker` and `checkpointAndBackupNeedNoCommitMarker`.
- **Cost.** An intact directory without its marker fails verification, and so `weft restore`, until a server has started on it.
