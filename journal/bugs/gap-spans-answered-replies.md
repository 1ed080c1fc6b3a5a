# "Read by" disappears between two answered replies

- **Found by** the tester of [that fix](answered-thread-blocks-receipts.md), whose cost it is (CLIENT-66).
- **How it shows.** An app sends receipts only for `main`, and its user answers two replies. The web page's first receipt then removes "Read by" from all 20 messages between them.
- **Cause.** `Receipts.storeGap` spans all skipped replies with one range, because a receipt carries one gap.
- **Fix.** None was tried. The earlier behavior claimed readers of unseen replies, which is worse.
- **Test.** `RemoteReceiptTest.messageBetweenTwoAnsweredRepliesKeepsItsReader`, expected to fail.
