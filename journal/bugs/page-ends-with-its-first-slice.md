# A gapless client got new messages up to 20 s late after a restart or a wipe

- **Found by** the record check (`B3_late_delivery`), with seeds 831242 and 748753. Seeds 748753 and 671500 repeated it on three cores.
- **How it showed.** A device was 9,000 to 15,000 events behind, and nearly every response had 256 of them. New messages come after the backlog, so they waited for 35 to 45 round trips.
- **Wrong guess.** The first report blamed the rollback. One of the late devices had only seen a kill: a restart or a wipe merely supplies a backlog and a cold JVM.
- **Cause.** A page ended at the first chunk boundary after one slice of the event loop, which is 3 ms. Prefetched chunks hide that, but not for a reader's own messages, which need transaction IDs. The late devices had sent the backlog.
- **Fix.** A page continues in later slices up to its size limit, for at most 200 ms, while the room's state and retractions stay the same.
- **A first version** stopped at evicted events. In the next run of 748753, the server without a disk budget sent 250 to 1,500 events a page and was on time; the evicting one stayed at 256 and was late. A page now ends only before content that needs a fetch.
- **Tests.** `SyncTest.pageIsLimitedByItsSizeAndNotByOneSlice` and `pageHasTheCachedPartOfEvictedHistoryAndEndsBeforeTheRest`.
- **Cost.** Other rooms' events in the same response wait up to 200 ms longer. A chunk with an own message is still rendered twice.
