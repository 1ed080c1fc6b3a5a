# A banned user's invite replaces a valid one

Found by independent testing of earlier suspicions. An invite from across a cut replaced a valid one in the inbox and was then withdrawn, which left the user with none.

**Cause.** The inbox kept one invite for a user and room. **Fix.** It keeps the latest of each inviting server, and lists the latest of those.
A decline now also ends a concurrent invite that won in resolution; it used to write no leave then.

**Tests.** `InviteResolutionTest.canceledInviteOfABannedUserLeavesTheValidOne`, `PendingInviteTest.declineEndsAConcurrentInviteThatWonInResolution`.

**Cost.** Keys of the inbox end with a sequence number (data format 6). Earlier keys are read as they are.
