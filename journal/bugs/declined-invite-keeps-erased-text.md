# A declined invite left a copy of the room that no erasure reached

**Found by** independent testing of the core. A server fetches a room to decline an invite, and kept each text that was erased later.

**Cause.** Notices went only to a server with an ended or dropped join.

**Fix.** A decline counts as a [membership change](rejoined-server-gets-no-notice.md), also that of a former member.

**Tests.** `FormerMemberErasureTest.serverWhoseUserDeclinedGetsANotice`, `ErasureChurnTest`.

**Cost.** Such a server gets a notice for each erased event that does not follow the decline.

**Open.** A server that writes no event gets no notice, as after a bundle for an invited user or a fetch that ends without a join. The members have no record of what it holds, and users can invite any number of names
(`serverThatFetchesTheRoomWithoutAJoinGetsANotice`, expected to fail).

Notices for every erased event of a public room passed that test, whose server is a former member, and were reverted. They tell each former member the IDs of later events for good
(`ProofNoticeTest.noticesNameNoEventThatFollowsTheRemoval`), and reach no server that never wrote an event. A fix needs a stored record of each fetch on its source, which then sends the notices.
