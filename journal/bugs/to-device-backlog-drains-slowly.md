# A to-device backlog drained in quadratic time

- **Found by** the tester of hostile peers.
- **How it showed.** Of 15,000 queued messages, about 13,000 had arrived after 90 s on loopback.
- **Cause.** Each receipt and each batch scanned the queue from its start, over RocksDB's tombstones of all earlier rows.
- **Fix.** A queue remembers the position up to which it has deleted, and scans from there.
- **Test.** The finder's script on real servers. The simulator's store has no tombstones.
- **Cost.** None.
