# A false batch through a forwarder made every origin resend its keys

- **Found by** a reading of the fix for such a batch from a connected origin.
- **How it showed.** A forwarded batch named a receipt that never existed, and honest servers sent their retained payloads again.
- **Cause.** The destination could announce a loss only to all origins.
- **Fix.** The record under its name now has an epoch for each origin that has claimed a loss without proof (`LossNotice`). A signed receipt, or the destination's own suspicion, still makes all repeat.
- **Test.** `UserShareTest.forwardedBatchThatNamesAnInventedReceiptMakesNoOtherOriginRepeat`; `MailboxTest.forwardedBatchRevealsARollbackOfItsDestination` covers the true claim.
- **Cost.** A body in that record, which 0.4.0 ignores. After a rollback that nothing else reveals, an origin without a connection repeats only after its own next batch has arrived.
