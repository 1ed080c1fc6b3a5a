# A running client kept a redaction that a heal had canceled

- **Found by** the tester of caveats.
- **How it showed.** The server served the message again, and matrix-js-sdk showed it as deleted until a reload.
- **Cause.** Matrix has no event that undoes a redaction, and the restored message only caused a recount. Only counted messages were reviewed, so a topic or a reaction caused nothing.
- **Fix.** The view reports each redaction that it shows, and a canceled one becomes a retraction of the kind `RESTORATION`. The next response is the usual page with `limited: true`, which makes a client drop its timeline.
  The page is marked as contiguous, and both checkers then require that it skips nothing. A restored state event is repeated in the state section.
- **Test.** `CanceledRedactionTest.clientWithAPartialViewReloadsAMessageWhoseRedactionIsCanceled`, `clientReloadsOnceAndMissesNoEvent`, `clientGetsAStateEventWhoseRedactionIsCanceled`.
- **Cost.** One reload for each client of the room, also for one that had not seen the redaction. A filter with the gapless flag gets none. A client that keeps its events across a limited timeline keeps the redaction.
