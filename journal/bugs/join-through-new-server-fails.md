# A join through a new server fails

From the recorded bugs. A join that named a server of 20 s of age got "no server is reachable" on 9 of 400 seeds.

**Cause.** A seed passes a new descriptor to three distant peers, and the others learn of it from a digest with a later heartbeat. The join asked only for a connection to the seeds, which it already had, and gave up after 4 s.

**Fix.** A join that names an unknown server repeats its digest to two peers, seeds first, at most every 3 s. A server answers a repeated digest that differs from its own with its own, if that has changed.
Sending a summary would be shorter, but a server answers one only after its own digest.

**Test.** `IdleDirectoryTest.joinThroughANewServerSucceeds`, on 1,000 seeds.

**Cost.** A few digests for such a join, and summaries if the directories differ. A seed of an earlier release does not answer early.
