# One room with a closed server kept a recovery from ending

Found by independent testing of the recovery fixes. Erased files then stayed in all rooms.

**Cause.** The revocation and the timeout of 7 days applied to uncompared servers, but not to uncompared rooms.

**Fix.** A room delays the end only while it has another member whose key is not revoked, and only until the timeout.

**Test.** `UncomparedServerTest.roomWhoseOtherMembersAreGoneEndsItsRecoveryByRevocationOrTimeout`.

**Cost.** None.
