# A notice for a server of an earlier release keeps a connection open

A reviewer's lead, confirmed in the simulator. The connection to a departed server that ignores notices stays open until its upgrade, and is dialed again if it closes.

**Cause.** The outbox requests a connection while any delivery is unanswered, also if the peer lacks its feature.

**Open.** The cost is one idle connection for each such pair of servers. Closing it needs periodic dials to detect the upgrade, which would delay the erasure. No fix was tried.

**Test.** `ProofNoticeTest.noticeForAnEarlierReleaseKeepsNoConnectionOpen` is expected to fail. `settledNoticeKeepsNoConnectionOpen` is its control.
