# A lost invite got 502 while any unrelated server was down

Found by an independent review of the fix for [lost invites](lost-invite-join-gets-502.md), who also saw a second restore drop the `leave` entries of destroyed rooms.

**Cause.** The restored server called an invite lost only after it had compared every server of the directory. Each restore replaced the list of destroyed rooms.

**Tried and undone.** Ending the invite once the room's known members are compared. An absent server whose join was lost too can hold the invite, and a valid join then got 403.
The restored server cannot tell that from a lost invite, so the retryable 502 stays until the recovery ends.

**Fix.** A restore carries over the earlier entries whose rooms have not returned.

**Open.** That 502, for up to 7 days. Also, a destroyed room that had a remote member is never reported as left if any server is uncompared at the client's first response, because only that response reports such rooms.

**Test.** `LostInviteTest.inviteWaitsForEveryUncomparedServer` and `EndedMembershipTest.destroyedRoomEndsInTheLeaveSectionAfterASecondRestore`. `destroyedSharedRoomEndsInTheLeaveSectionAfterTheRecovery` and `LostInviteTest.lostInviteEndsWhileAServerOutsideTheRoomIsDown` are expected to fail.

**Cost.** None.
