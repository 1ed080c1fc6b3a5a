# An edit of a removed message stays an unread highlight

- **Found by** the tester of clients, on real servers (CLIENT-59).
- **How it showed.** An edit with a mention followed its original by 1,030 events. After the original's redaction, it still counted until the next receipt.
- **Cause.** `MessageIndex.handleRedaction` discards only the block of the redaction's target.
- **Fix.** None. The positions of the edits are in the relation index, which is built in slices on demand, so the handler cannot read them. Discarding every later block would make each redaction cost a pass over the room.
- **Test.** `UnreadCountTest.mentionInAnEditOfARedactedMessageOfAnEarlierBlockDoesNotCount`, expected to fail.
- **Cost.** None.
