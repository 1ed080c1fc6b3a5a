# An upgrade detached a queued reply and a running edit from their messages

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** The reply referred to "a message that you cannot read", and the edit became a plain draft. After leaving the new room, the old one returned under the same name.
- **Cause.** Quotations were looked up only in their own room, and the draft moved without its relation.
- **Fix.** A quotation also looks in the predecessor. The draft keeps its message; an edit becomes a reply, because no edit crosses rooms. A replaced room is always labeled.
- **Test.** `client/upgrades.js`: "a queued reply and a running edit…".
- **Cost.** None.
