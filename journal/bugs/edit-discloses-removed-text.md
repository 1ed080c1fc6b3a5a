# Edits disclosed a removed or hidden message

- **Found by** the web tester.
- **How it showed.** `/messages` served the edits of a redacted message, and the edit of a message that preceded the reader's join. An edit has the whole text.
- **Cause.** Redactions and history visibility judged each event alone.
- **Fix.** An edit is served as redacted while its original is, and is readable only by those who may read the original.
- **Test.** `RelationsTest.editsAreRemovedWithTheirOriginalUntilTheRedactionIsCanceled` and `editIsVisibleOnlyToReadersOfItsOriginal`.
- **Cost.** One more parse of each message with nested content. The edit stays on the disks until it is redacted itself.
