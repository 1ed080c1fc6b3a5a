# A lost login got 503 forever after an accepted loss

- **Found by** the tester of data losses.
- **How it showed.** The only replica was gone. After a restore, `weft accept-data-loss` and a revocation, a client with a later token never showed its login form.
- **Cause.** The check for an undetected rollback waited for any replica of the roster, and nothing else ended it.
- **Fix.** It skips revoked replicas, and those that had not answered when the wait for a loss ended.
- **Test.** `LogCompletenessTest.acceptedLossEndsTheWaitForARollbackCheck`.
- **Cost.** If such a replica returns after all, a login that it holds has already got 401.
