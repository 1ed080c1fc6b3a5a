# A restored, banned origin signs no proof for an event that it has lost (open)

**Found by** independent testing of the core, as a lead from random churn. A server wrote a message concurrently with its ban, and was then restored from an older backup. A redaction hides the message, but no server erases it.
`weft erase` lists it, and operators can erase it.

**Cause.** A banned server may read only the ban's past, so the message never returns to it. It answers a request for an event that it lacks as unsettled.

**Considered.** The origin could sign for the ID alone, but a proof names no room, so one room's owner could erase a lost event of another room.
It could read the past of its own last event, but notices name events that are concurrent with the ban, and a hostile server could cite those to read more.

**Test.** `FormerMemberErasureTest.restoredOriginSignsForALostEventThatIsConcurrentWithItsBan`, expected to fail.
