# A to-device backlog drained in quadratic time

- **Found by** the tester of hostile peers.
- **How it showed.** Of 15,000 queued messages, about 13,000 had arrived after 90 s on loopback.
- **Cause.** Each receipt and each batch scanned the queue from its start, over RocksDB's tombstones of all earlier rows. Each `/sync` did the same in the device's inbox, which showed only once the queue was fixed.
  The origin also charged each batch's status, and each superseded receipt, to the destination's budget for abuse. It throttled that honest server to between 100 and 230 batches a second.
- **Fix.** A queue and an inbox remember the key up to which they have deleted, and scan from there. The responses to a sent batch are exempt from the budget.
- **Test.** `MailboxBacklogTest` for the throttle. The scans have none, because the simulator's store has no tombstones.
- **Cost.** None.
