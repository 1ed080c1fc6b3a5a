# The edits of an erased message stayed on the disks

- **Found by** a reading of the code.
- **How it showed.** After a redaction and its erasure, exports and backups still had the message's edits, which repeat its text.
- **Cause.** A proof covers one event, and nothing asked for those of the edits.
- **Fix.** An edit has its original's sender, and so its origin. Whenever an origin has erased a message, `EditEraser` erases its edits, also one that is written afterwards. They were hidden for good already.
- **Test.** `EditErasureTest`.
- **Cost.** A new derived table, a proof for each edit, and a look at the relation of each own event that has nested content. Edits of messages that an earlier release erased stay.
