# An expiry and its end never reached a running client

- **Found by** the disk tester, and the tester of release 0.4.0.
- **How it showed.** A client kept the count of an expired mention, and got 404 for its receipt. After a canceled policy it lacked the returned messages, without a limited timeline.
- **Cause.** The end of the expired prefix changed without a change of the room, and receipts treated an expired event as unknown.
- **Fix.** Each change is an entry in the room's retractions, which every sync token already follows. Receipts ignore expiry.
- **Test.** `ExpiryNotificationTest`.
- **Cost.** One row and one sync response for each step of the expiry: about 64 in a lifetime, and none in a room without messages.
