# A banned user read the redactions that followed the ban

Found by independent testing of the clients. `unsigned.redacted_because` had the sender, time and reason of a redaction for which `/event` answered 404.

**Cause.** Renderings are shared by all readers, and only the target was checked. The visibility tests looked at event IDs at the top level only.

**Fix.** A rendering records its redaction's position. `RoomReader` renders the event again with a synthetic redaction if the reader may not read that one. This covers timelines, state, relations, search,
and absences from a room with `joined` visibility. The synthetic redactions of `/sync` likewise hide the sender and time of an unreadable cause.

**Tests.** `DepartedReaderTest`; `SyncLagPropertyTest` checks `redacted_because` too.

**Cost.** Those renderings are not cached, and show the event's own sender as the redactor, as for an erased event.
