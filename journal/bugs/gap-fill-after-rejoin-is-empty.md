# The gap of a limited timeline was empty after a rejoin

- **Found by:** independent testing of the clients.
- **Symptom:** After a [rejoin between two pages](rejoin-between-pages-skips-messages.md) the timeline was limited, but `/messages` between `prev_batch` and the previous sync token returned nothing.
- **Cause:** The omitted events lie below the token's position. The same held for a rejoin after the `leave` section, and for the lift of a provisional seal.
- **Fix:** As a lower end, a sync token names the first event that it passed and that has since been revealed (`HistoryToken.findGapStart`). Excluding nothing would be simpler, but each gap would then be the room's whole history.
- **Test:** `RejoinBetweenPagesTest`, `SyncGapPropertyTest.timelinesAndFilledGapsHaveEveryMessage`, and the random test of `LiftedSealSyncTest`. The random tests had accepted any limited timeline without filling its gap.
- **Cost:** Such a range repeats events. A request reads as many retractions as one page of `/sync` does.
