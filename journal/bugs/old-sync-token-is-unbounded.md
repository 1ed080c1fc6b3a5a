# `/messages` ignored a sync token from before the room

Found by independent testing of earlier suspicions. `dir=b&from=TOKEN` returned messages that followed the token.

**Cause.** Position 0 meant no bound, for the sake of tokens from before a wipe.

**Fix.** Only a token that awaits a replay has no bound. `/members?at=` keeps the current members for position 0, because clients pass their latest token there.

**Test.** `ResumedClientTest.syncTokenFromBeforeARoomPrecedesAllItsEvents`.

**Cost.** None.
