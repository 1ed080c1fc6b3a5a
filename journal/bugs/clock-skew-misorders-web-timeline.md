# Clock skew could misorder the web timeline

**Found by** independent testing of the clients, by reading. It was not reproduced on servers with skewed clocks.

**Cause.** The page appended a message whose timestamp exceeded all in its window. An event with a future timestamp that has no row, or has left the window, still sorts its descendants after a concurrent message.

**Fix.** The page compares with all events that the sync has delivered, and otherwise loads the window again.

**Cost.** Until the clocks reach that timestamp, or the page is loaded again, each message reloads the window, at most once a second.

**Test.** "after a future timestamp of an event without a row, the server orders the next message" in `web/test/client/timeline.js`. It alters the timestamp in the sync response.

**Open.** The page does not know of such an event if it arrived before the page was opened, or in a gap of the sync. A concurrent message is then shown last until the window is next loaded: see [reopened-page-misorders-after-skew](reopened-page-misorders-after-skew.md).
