# A gapless /sync was limited although it omitted nothing

- **Found by:** independent testing of the clients, from a record's `D4_limited_without_partial_view`.
- **Symptom:** After a join, a leave, a sync and a rejoin on one server, the next page had `limited: true`.
- **Cause:** Every window of a former member recorded a [gap](rejoin-between-pages-skips-messages.md). So did a page with an event that only the history visibility hides, which no rejoin reveals.
- **Fix:** A window records a gap only if an event below its end is no ancestor of the departure, and a page only for an event outside the member's range.
- **Test:** `SyncGapPropertyTest.pageOfALinearHistoryIsNeverLimited`. No random test had checked that a limited timeline has a cause.
- **Cost:** A former member's window computes the departure's causal past, and reads at most 4,096 more rows.
