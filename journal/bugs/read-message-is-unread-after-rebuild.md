# A read message was unread again after a rebuild

- **Found by** a reading of the fix for [late mentions](restore-marks-late-messages-read.md).
- **How it showed.** A peer delivered a concurrent, unread message before the import of the salvaged events. The read messages behind it were counted again.
- **Cause.** A marker covered a prefix of the log, which had to end at that unread message.
- **Fix.** A salvaged marker also covers the ancestors of the heads that it had in the replaced log, until its prefix passes them.
- **Test.** `SalvagedReceiptTest.readMessageStaysRead`.
- **Cost.** An optional field in a stored receipt.
