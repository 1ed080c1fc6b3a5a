# Requests for offline files loaded a metered member's link

**Found by** independent testing of the path search. Repeated requests for 30 files of an offline server cost a metered member without a reader 14 kbit/s.

**Cause.** Each user request ended the backoff of the path search, which queried metered peers like any other.

**Fix.** Every server in a search has its own backoff for queries to metered peers, for each citation, from 10 s to 10 minutes. Only a found path or a change in the unreachable members resets it.

**Cost.** If a path through a metered server appears without such a change, as when a departed uploader returns, the file can wait 10 minutes.

**Test.** `MediaPathTest.repeatedRequestsForAnOfflineFileRarelyReachAMeteredMember`.
