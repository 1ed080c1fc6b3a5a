# Repeated large bans made each concurrent redaction cost almost a second

**Found by** independent testing of the core, with 500 bans of 50 KB and 100 redactions. The last release did not have it.

**Cause.** Each evaluation of a redaction parsed the content of every concurrent ban in search of the repair marker.

**Fix.** `RepairEvents` reads each event once, and parses only content that has a tab, which a client's never has. The result can be cached because erasure no longer changes it.

A twin: each search for a sender's demotions visited every concurrent power levels event, so checking the grants after a split with many edits on both sides was quadratic.
`RightRevocations` now skips the events that are known not to demote that user.

**Test.** `RepairCostTest`.

**Cost.** One map entry for each examined state event. An evaluation still visits each concurrent revocation, in memory.
