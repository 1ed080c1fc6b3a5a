# Bundles never return a room to an invited server that lost it

Found by independent testing of the operator's tools. After a restore, every import ended with "events are missing" for a room with a pending invite.

**Cause.** A writer's stored heads were reset only if it was a member of the room that it no longer listed.
**Fix.** They are also reset if it has listed the room before. A writer that never did may hold the room and regard the reader as having no right to it.

**Test.** `BundleRemovalTest.wipedServerGetsTheRoomOfAPendingInviteAgain`. **Cost.** A late, old bundle can make the next one larger.

**The reproduction script** now gets 503 for the join. Its server never had a replica, so its account is [provisional](added-account-accepts-lost-invite.md), and [no bundle ends that wait](bundle-ends-wait-for-accounts.md).
With `weft user confirm` or `weft accept-data-loss` before the join, the invite is listed and the script passes.
