# A receipt from before a room's second server joined was never shared

- **Found by** the device tester.
- **How it showed.** The later server showed other readers than the first.
- **Cause.** A room with one server published no receipt, and nothing published it later.
- **Fix.** Every federated room signs its receipts, and a new member gets them as any other.
- **Test.** `RemoteReceiptTest.receiptOfARoomWithOneServerReachesALaterMember`.
- **Cost.** One signature and one row for a receipt in such a room. Receipts of earlier releases are shared when their users read on.
