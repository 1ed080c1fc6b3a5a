# After a wipe in a split, a stranger registered a lost user ID

Found by independent testing of the recovery fixes. The stranger then read that user's private room, which only a cut-off server held.

**Cause.** Registration waited for the reachable peers only, although its success asserts that no room reserves the name.

**Fix.** After a known loss it waits for every server, and its 503 names the operator as the way to get an account.

**Test.** `CatchUpTest.registrationWaitsForEveryServerAfterAKnownLoss`.

**Cost.** Beside a dead server, self-registration is closed for up to 7 days after a restore or wipe, or until that server's key is revoked.

A wiped server that reaches nobody does not know of its loss: see [wiped-server-registers-lost-user.md](wiped-server-registers-lost-user.md).
