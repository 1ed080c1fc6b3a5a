# Bundles never return a room to an invited server that lost it

Found by independent testing of the operator's tools. After a restore, every import ended with "events are missing" for a room with a pending invite.

**Cause.** A writer's stored heads were reset only if it was a member of the room that it no longer listed.
**Fix.** They are also reset if it has listed the room before. A writer that never did may hold the room and regard the reader as having no right to it.

**Test.** `BundleRemovalTest.wipedServerGetsTheRoomOfAPendingInviteAgain`. **Cost.** A late, old bundle can make the next one larger.
