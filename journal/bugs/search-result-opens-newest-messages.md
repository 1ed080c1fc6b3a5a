# A search result opens the newest messages

Found by independent testing of the web client. "Open" on a result 2,000 messages back only selected the room. It now also jumps to the event.

Test: "opening a search result shows that message" in `web/test/client/search.js`. No cost.
