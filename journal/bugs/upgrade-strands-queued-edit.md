# An upgrade stranded a queued edit, and hid what remained in the old room

- **Found by** a tester of the web client.
- **How it showed.** A queued edit stayed in the old room as refused. A copied ban read as the upgrader's own, and the new room did not mention the old one's unread messages.
- **Cause.** Only drafts converted an edit, and the views ignored the copy mark and the old room's count.
- **Fix.** The outbox converts a relation as a draft does. The notice says that the ban was carried over, and the link to the old room has its unread count.
- **Test.** `client/upgrades.js`: "a queued edit continues as a reply…" and "pages follow an upgrade in a split…".
- **Cost.** None.
