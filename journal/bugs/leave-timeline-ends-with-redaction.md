# The leave section ended with a synthetic redaction

Found by independent testing of the clients, with a seal and a ban across a split.

**Cause.** Synthetic redactions are written after the timeline, whose last event was already the member event. That event also ignored the timeline's filter.

**Fix.** The member event is always moved to the end. If the filter omits it, it is in the state section.

**Test.** `ResumedClientTest.leaveSectionEndsWithTheMemberEventAfterSyntheticRedactions` and `leaveSectionHasAFilteredMemberEventInItsState`.

**Cost.** None.
