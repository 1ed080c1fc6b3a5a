# A to-device backlog drained in quadratic time

- **Found by** the tester of hostile peers.
- **How it showed.** Of 15,000 queued messages, about 13,000 had arrived after 90 s on loopback.
- **Cause.** Each receipt and each batch scanned the queue from its start, over RocksDB's tombstones of all earlier rows. Each `/sync` did the same in the device's inbox, which showed only once the queue was fixed.
- **Fix, in part.** A queue and an inbox remember the key up to which they have deleted, and scan from there.
- **Test.** None: the simulator's store has no tombstones. The finder's script still fails, with about 10,000 messages in 90 s at a load of 55 on 32 cores. Stack samples no longer show the queue's scans, and the origin mostly waits. The remaining cause is not traced.
- **Cost.** None.
