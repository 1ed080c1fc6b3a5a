# The scenario runner took any 503 for a lost login

- **Found by** the tester of data losses.
- **How it showed.** After a replaced disk it set a new password at once, so it would have missed a login that never returns.
- **Cause.** `MatrixClient.checkLogin` treated 503 as 401.
- **Fix.** It fails on 503 again. The runner retries for 60 s and then fails, unless a fault separates the server from another one.
- **Test.** The scenario `ci/faults`.
- **Cost.** None.
