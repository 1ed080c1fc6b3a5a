# A forwarder could have a to-device message delivered again

- **Found by** the tester of hostile peers.
- **How it showed.** A batch that a server had kept was applied again after 32,768 later payloads of its origin.
- **Cause.** Only the payload ID recognized a repetition, and old IDs are evicted.
- **Fix.** A batch older than every kept ID is a repetition if a receipt covers it, or its series is older than all 32 kept receipts. Receipts alone would not do: after a loss they return before their payloads.
- **Test.** `MailboxTest.batchIsNotAppliedAgainAfterItsPayloadIdIsEvicted`.
- **Cost.** None.
