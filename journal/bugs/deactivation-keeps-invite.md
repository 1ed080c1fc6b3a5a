# Deactivation keeps an invite

Found by independent testing of the operator's tools. A reactivated user entered a private room by an invite from before the deactivation.

**Cause.** The sweep skipped stored rooms without a joined local user. **Fix.** It examines every stored room.

**Test.** `PendingInviteTest.deactivationDeclinesAnInviteToARoomWithoutALocalMember`. **Cost.** None.
