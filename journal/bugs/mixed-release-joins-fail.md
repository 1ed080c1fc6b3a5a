# Joins by the previous release fail or split a room

Found by an independent review of the fix for [departed servers](invitees-of-departed-creator-never-meet.md). A server of the previous release got 404 for an invite whose sender had left, and its join of an empty room did not meet a later one.

**Cause.** That release ignores referrals, and offers no join to a last server.

**Decision.** No code change. Serving it a departed server's copy would admit banned users again. Upgrading the joiner ends both, and the changelog orders the upgrade accordingly.

**Test.** `DepartedServerTest.splitHistoriesMeetAfterARestart` covers the merge after the upgrade.

**Cost.** A server of the previous release cannot join through a departed server until it is upgraded.
