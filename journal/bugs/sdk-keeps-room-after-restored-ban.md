# After a restore, matrix-js-sdk listed a room from which its user was banned

Found by independent testing of the sync fixes. The restored server sent the old join, and the ban then returned.

**Cause.** The ban was only in the timeline, where the library ignores a known event. The leave section has no next response to repeat it.

**Fix.** After a loss, and for a room that ends with the member event alone, the state has that event too.

**Test.** `ResumedClientTest.clientThatHoldsItsBanAppliesItAgainAfterARestore`.

**Cost.** One repeated event.
