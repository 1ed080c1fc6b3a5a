# After a removal, the web client could not mark a room as read

Found by independent testing of the clients. The page's receipt got 404 every 2 s, and the badge stayed.

**Cause.** `/unread` named the last row of the log. After a redaction that is an erasure event, which takes no receipt.

**Fix.** It names the last accepted event with a sender (`LastUserEvents`), which also passes inert and merge events.

**Test.** `StatusTest.lastEventOfTheUnreadRangeAcceptsAReceiptAfterAnErasureEvent`.

**Cost.** One small record for each room.
