# Forward pages served an event without its ancestor

Found by independent testing of the clients. A program that followed a room with `/messages?dir=f` lost the other side of a split.

**Cause.** A token named only a point in the history order, so late events that sort before it were skipped.

**Fix.** A forward token also has the log's length. If later arrivals sort before its point, the pages finish that prefix of the log, and then read what followed it. Each prefix is causally closed.
Serving the late events first would need a second point in the token, and another for each further heal. Earlier tokens stay valid. `/relations` is unchanged: it gives no token at its end, so it cannot follow a room.

**Test.** `ResumedClientTest.forwardPagesServeEachLateEventOnceAndAfterItsAncestors`.

**Cost.** Pages that span a heal are in causal order, but not in one history order.
