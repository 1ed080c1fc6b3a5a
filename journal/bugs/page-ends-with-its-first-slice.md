# A gapless client got new messages up to 20 s late after a restart or a wipe

- **Found by** the record check (`B3_late_delivery`), with seeds 831242 and 748753. Seeds 748753 and 671500 repeated it on three cores.
- **How it showed.** A device was 9,000 to 15,000 events behind, and nearly every response had 256 of them. New messages come after the backlog, so they waited for 35 to 45 round trips.
- **Wrong guess.** The first report blamed the rollback. One of the late devices had only seen a kill: a restart or a wipe merely supplies a backlog and a cold JVM.
- **Cause.** A page ended at the first chunk boundary after one slice of the event loop, which is 3 ms. Prefetched chunks hide that, but not for a reader's own messages, which need transaction IDs. The late devices had sent the backlog.
- **Fix.** A page continues in later slices up to its size limit, for at most 200 ms, while the room's state and retractions stay the same.
- **A first version** stopped at evicted events. In the next run of 748753, the server without a disk budget sent 250 to 1,500 events a page and was on time; the evicting one stayed at 256 and was late. A page now ends only before content that needs a fetch.
- **Result.** One real server that has just restarted, 15,000 own messages, and a client that pauses 120 ms between requests, alternately: 23, 26 and 24 responses in 3.1, 3.5 and 3.3 s on 0.5.0; 4 responses in 0.9, 0.8 and 0.8 s now. The new build also has the other changes of 0.6.0.
- **Not all gone.** In a further run of 748753, with seven servers on three cores, the wiped server's device read 15,000 events in 9 responses, after 40 before. Six messages on another server were still 15.5 to 16.5 s late, against the limit of 15 s: its first response after a kill took 8.4 s, while it fetched a gap of 8,500 events. That was not traced.
- **Tests.** `SyncTest.pageIsLimitedByItsSizeAndNotByOneSlice` and `pageHasTheCachedPartOfEvictedHistoryAndEndsBeforeTheRest`.
- **Cost.** Other rooms' events in the same response wait up to 200 ms longer. A chunk with an own message is still rendered twice.
