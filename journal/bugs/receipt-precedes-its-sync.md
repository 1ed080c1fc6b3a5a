# A kill reordered or lost confirmed to-device messages

- **Found by** the record check, and traced by the tester of second copies.
- **How it showed.** After a kill of their destination, later messages overtook two earlier ones. If no user there had device keys, those never arrived. 0.4.0 has it too.
- **Cause.** After the sync of one batch, the status carried the stored receipt, which by then covered later, unsynced batches.
- **Fix.** A destination sends only a receipt that it has read before a sync.
- **Test.** `ReceiptDurabilityTest`.
- **Cost.** The answer to an offer waits for a sync.
