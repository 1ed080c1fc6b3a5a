# A rejoin repeated messages after a heal had canceled a kick

- **Found by** a review of the fixes for rejoins.
- **How it showed.** A client whose filter omits member events got the messages between the kick and its later leave again.
- **Cause.** The window after a rejoin ended at the first removal, or at a departure among its own events, which the filter had removed.
- **Fix.** It also ends at the ancestors of the last departure in the log. Redactions are still sent from the first removal on, because the client may have stopped there.
- **Test.** `ResumedSyncTest.rejoinAfterACanceledKickRepeatsNoMessage`.
- **Cost.** A client that did stop at the first removal gets a limited timeline, and pages back for those messages.
