# A retry after `weft key recover` created a second event

- **Found by** the tester of known issues, on real servers.
- **How it showed.** After a dead disk and a new key, every member saw the retried message twice.
- **Cause.** The secret of the transaction tags was derived from the signing key, and only the current key's chain was searched.
- **Fix.** `TAG_SECRETS` holds each key's secret in the server log. Returned tags are unmasked with each secret, also with one that returns after them, and all chains of the server are searched.
- **Test.** `DataLossParityTest.answersOutlastTheLoss`.
- **Cost.** One record in the server log for each key. The wire is unchanged. A key that was lost before this release has sent with it left no secret.
