# A reply that only a private thread receipt covers gets "Read by"

- **Found by** a tester of the fixes, on real servers (CLIENT-67).
- **How it shows.** An app sends a private receipt for a thread and a public one for `main`. The web page's next receipt shows the user as a reader of the reply.
- **Cause.** `UnreadScanner.isUncoveredReply` accepts private markers, so `Receipts.storeGap` omits the reply from the gap. The finder's fuzzer also showed readers of skipped stickers, which are not in `MESSAGE_TYPES`.
- **Fix.** None was tried.
- **Test.** `RemoteReceiptTest.replyThatOnlyAPrivateThreadReceiptCoversHasNoReader`, expected to fail.
