# A notice for a server of an earlier release kept a connection open

Suspected in an independent review, confirmed in the simulator. The connection to a departed server that ignores notices stayed open until its upgrade, and was dialed again each time that the peer closed it as idle.

**Cause.** The outbox requested a connection while any delivery was unanswered, also if the peer lacked its feature.

**Fix.** Notices and `ProofListRequest`s name their feature. If the peer's `Hello` lacks it, they request no connection until an hour after the last one. They use any connection that opens earlier.

**Tried first.** Detecting the missing feature at a delivery's repetition. That comes after 300 s, and the peer closes the connection after 120 s.

**Tests.** `ProofNoticeTest.noticeForAnEarlierReleaseKeepsNoConnectionOpen` and `noticeForAnEarlierReleaseCausesOneDialAnHour`.

**Cost.** If neither server connects for another reason, the erasure follows the upgrade by up to an hour.
