# Account commands denied users whose accounts could still return

- **Found by** the operator tester.
- **How it showed.** Before `weft key recover`, `weft user list` was empty, and `weft user deactivate` said that the user did not exist.
- **Cause.** They did not ask whether the log was complete.
- **Fix.** A command on an unknown user gets 503. The list is printed, and then fails with a note. The deletion of an unknown registration token succeeds, and ends a lost one.
- **Test.** `EmptyDirectoryTest.operatorCreatesAccountsAndEndsTheWait`.
- **Cost.** None.
