# One false batch made every origin resend 14 days of keys

- **Found by** the tester of hostile peers.
- **How it showed.** A server that shared no room sent a batch that named a receipt which never existed. A new message between two honest servers then took over 60 s at 256 kbit/s.
- **Cause.** The destination announced a data loss on the origin's word.
- **Fix.** A batch from its connected origin makes only that origin repeat. An honest one has shown the signed receipt on connecting, which proves the loss.
- **Test.** `UserShareTest.batchThatNamesAnInventedReceiptMakesNoOtherOriginRepeat`.
- **Cost.** None.
