# Bundles never ended the recovery of a restored server

- **Found by** independent testing of the operator's tools.
- **How it showed.** A restored server without a link stayed in recovery after any number of round trips, and gave 503 in place of 403.
- **Cause.** Only a list from a connection counted as a comparison.
- **Fix.** A bundle may predate the loss, so the recovering server's bundles carry a random ID of the loss, and the return bundle repeats it. A new ID also makes the
  recipient forget what it knew of the writer's rooms: the return bundle used to omit a lost room that the writer had left.
- **Test.** `BundleCommandTest.onlyAReturnBundleEndsARecoveryAndItHoldsALeftRoom`.
- **Cost.** Two record types, which older releases skip. So their bundles end no recovery.
- **The reproduction script** now gets 503 for a room that does not exist, because that denial [waits for every server's answer on a link](bundle-ends-wait-for-accounts.md). It passes after `weft accept-data-loss`.
