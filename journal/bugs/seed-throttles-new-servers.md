# A seed throttled honest servers that fetched a large directory

- **Found by** the set-up of 1,000 real servers; the simulator confirmed it.
- **How it showed.** Among 1,000 simulated servers in eight sites, 1,877 pairs were throttled during 100 joins.
- **Cause.** The directory's bytes were charged to the peer's budget for abuse. One copy took over half of it, so every later response had a surcharge.
- **Fix.** Each peer gets three times the directory's size an hour outside its budget. A later summary replaces the response to an earlier one, and a peer that is catching up gets no further summaries.
  The same simulation now throttles nobody, and its last join takes 28 s against 35. Each server was still sent [about five copies](new-servers-take-five-directories.md).
  A twin: a join waited only 4 s for a descriptor, although the directory was arriving over a slow link. It now waits up to 50 s.
- **Test.** `DirectoryGossipTest.seedThrottlesAServerOnlyAfterSeveralCopiesOfALargeDirectory` and `joinWaitsForADescriptorWhileTheDirectoryArrives`. Real servers were not rerun.
- **Cost.** A hostile peer gets three more copies an hour from each server.
