# "Read by" for single messages

**Problem.** A trial of the web client at a phone's size found "Read by" wrong in both directions. It named users who had only 40 px of a row's buttons on the screen, or a photo that never loaded.
It omitted users who had read and answered an order, because a receipt is a prefix: it cannot pass an older unread message without clearing its count. "Mark read" then put seen messages into a gap for good.

A row is now seen once the start and the end of its content have been inside the viewport, with its preview loaded. That needs no threshold, and works for a message that is taller than the screen.

The omissions needed a fact that a prefix cannot hold. Only the last option was built; the others were rejected by reading the code.

| Option | Verdict |
|---|---|
| Count a reply or a reaction as a receipt | Misses those who only read, and counts the reply "I cannot decrypt this" |
| A room event for each report | Stored forever. Opening a busy room with more than a screen of unread messages would cause one |
| A public receipt with an explicit gap that later shrinks | Needs a second marker for the unread count, and gaps that replace each other. Release 0.5.0 only adds gaps, so it would never show the messages that the user reads afterwards. A receipt carries one gap |
| Further ranges in the user's receipt | All four are in use, and 0.5.0 would take them for gaps |
| A second signed record for each user, with runs of seen messages | Chosen. It reuses the exchange, the budgets, the bundles and the salvage of receipts, and needs no table or message type |

A run is two event IDs, and covers what lies causally between them. That set is the same on every server and never grows, so the record is read in its signed form: it is not converted to positions, and has no second copy that could disagree.
The client sends exact IDs, so it need not know which events lie between two rows. The server joins two only if no other user's message is between them in its log.

**Progress through a backlog** was lost at a reload, because the page sent no receipt for a list that it had loaded only in part: an unlisted message may have arrived earlier. The server knows, so it moves the receipt over the seen prefix on request.
Doing so with each report would move the "new messages" line while the user reads, so the page asks only when a room is closed or first opened.

**Cost.** About 170 bytes between servers for a record with one run, and 64 for each further run (computed, not measured). A user who reads a room in order causes none.

**Limits.** The ninth run replaces the oldest, whose messages lose that reader unless a receipt covers them. A run ends wherever two messages are concurrent. Results in the search list do not count until they are opened.
