# The notice of a rollback made a sync look idle

Found by a rerun of the script of [stale lazy members](lazy-members-stale-after-restore.md). `org.dunmore.weft.rolled_back` counted as content, so the first response after a restore was sent without rooms
although a window was due. A client that syncs until a response is empty kept its old state.

**Fix.** The request keeps the notice, and is answered once it has a room or no backlog.

**Test.** `EndedMembershipTest.responseThatReportsTheRollbackHasTheReturnedRoom`. **Cost.** None.

A room that waits for the recovery is no backlog, so the notice [can still come without it](../reproduction-scripts.md#two-scripts-that-stop-at-an-empty-response). The room follows in a later response.
