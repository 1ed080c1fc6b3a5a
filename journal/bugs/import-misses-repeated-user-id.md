# An import missed a username that a row repeated as a user ID (OPS-7)

- **Found by** the restore tester.
- **How it showed.** `omar` and `@omar:north` passed the check, and the first became an account.
- **Cause.** It compared cells.
- **Fix.** It compares the user IDs that the server returns for them.
- **Test.** `RepeatedImportTest.userIdThatRepeatsAUsernamePreventsEveryAccount`.
- **Cost.** None.
