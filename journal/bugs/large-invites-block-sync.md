# Invites made a `/sync` response of 33 MB

Found by independent testing of the clients. 64 rooms with eight state events of 64 KiB each gave the invitee a response larger than the response pool, which never completed.

**Cause.** An invite to a room that the server holds copied the state whole. Only invites from other servers had a size limit.

**Fix.** Both have the limit of 4,096 bytes an event, so 64 invites take about 2 MiB. Spreading whole invites over several responses would still have sent 33 MB to the victim.

**Test.** `LargeEventTest.inviteOmitsLargeStateAndKeepsItsMemberEvent`.

**Cost.** A topic or reason over 4 KiB is absent until the user joins.
