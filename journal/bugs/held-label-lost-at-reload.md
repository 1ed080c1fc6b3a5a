# A reload in a split lowered "held by all"

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** An earlier message looked like one that was waiting.
- **Cause.** The counts were only in memory, and an unreachable holder cannot be asked again.
- **Fix.** The cache keeps them by event ID, for as long as the room has the same servers. Another browser still shows "at least".
- **Test.** `three-servers.test.js`: "after a reload in a split…".
- **Cost.** None.
