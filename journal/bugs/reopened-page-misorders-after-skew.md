# A page that opens after a future-dated event can misorder a healed message

**Found by** an independent review of recent fixes, on a server whose clock was an hour fast. The server's order was B, A, and the page showed A, B until it loaded its window again.

**Cause.** The page appends a message whose timestamp exceeds all that it knows. It does not know an event without a row that arrived before it was opened, or in a gap of the sync.

**Open.** Only the server knows whether an event is last, and `/sync` does not say so. Loading the window for every message would cost 50 events each. A limit on a message's age would miss those written just before the heal.

**Test.** "a healed message has the server's order after skew that the page has not seen" in `web/test/client/timeline.js`, marked `todo`. It alters the timestamp in the page.
