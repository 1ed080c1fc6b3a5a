# Hidden visibility settings blocked the event loop

Found by independent testing of the overload fixes. With 4,000 large history visibility events, the initial `/sync` of a later member took over 30 s in one task.

**Cause.** Each check of access parsed the setting's content, and the limit on omitted bytes did not count that.

**Fix.** The value of each setting is stored when it arrives (`VISIBILITY_SETTINGS`). A window also ends after 250 ms of CPU time, whatever used it.

**Test.** `LargeEventTest.laterMemberReadsNoHiddenVisibilitySetting`.

**Cost.** One small row for each setting. Those that an earlier release stored are still parsed.
