# Gaps in the counts of a large room

The count that other servers get of a large room includes messages that its readers skipped. No design below was built.

| Design | Why not |
|---|---|
| End a reader's prefix before their first gap | That reader would never count again, and nearly everybody has a gap or a join |
| Give each group a lower bound | A receipt has four ranges, so only two groups remain. Older messages lose their readers unless the receiver has kept every earlier receipt, which a split prevents |
| Add ranges or fields to the receipt | Release 0.4.0 refuses a fifth range, and closes the connection for a signature that it cannot verify |
| Ask each server when a client requests `/readers` | One query for each server and message, and no answer in a split |

A fix needs a second signed statement with its own feature, which lists for each range of events how many readers skipped it.
