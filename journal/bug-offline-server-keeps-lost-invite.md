# A lost invite got 502 while any unrelated server was down

Found by the reviewer of the fix for [lost invites](bug-lost-invite-join-gets-502.md), who also saw a second restore drop the `leave` entries of destroyed rooms.

**Cause.** The restored server called an invite lost only after it had compared every server of the directory. Each restore replaced the list of destroyed rooms.

**Fix.** It is enough that the room has other members and all of them are compared. A restore carries over the earlier entries whose rooms have not returned.

**Open.** A destroyed room that had a remote member is never reported as left if any server is uncompared at the client's first response, because only that response reports such rooms.

**Test.** `LostInviteTest.inviteWaitsOnlyForAnUncomparedMember` and `EndedMembershipTest.destroyedRoomEndsInTheLeaveSectionAfterASecondRestore`. `destroyedSharedRoomEndsInTheLeaveSectionAfterTheRecovery` is expected to fail.

**Cost.** An absent server whose join was lost too, and that no other member knows, can still hold the invite. Until it returns, the join gets 403.
