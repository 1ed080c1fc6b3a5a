# A promotion with a forged repair marker was never withdrawn

**Found by** independent testing of the core, with one extra property in an ordinary request.

**Cause.** The index skipped every marked event, and any client could write the marker.

**Fix.** Clients cannot write [the new marker](redacted-repair-bans-again.md). A hostile server can, so the grants of marked events are withdrawn like any other, unless they restore a user's valid grant.

**Test.** `RepairedGrantTest`, and `RevocationRepairPropertyTest`, whose hostile server wrote no markers.

**Cost.** None.
