# Each of 1,000 new servers was sent five copies of the directory

- **Found by** a count of the records in a simulated start of 1,000 servers.
- **How it showed.** 4.7 copies for each server, and the seeds kept sending for 15 s after every directory was complete.
- **Causes.**
  1. A seed's first digest names one record, so a new server answered all three seeds with a summary. They read it seconds later, and each sent all that it had by then.
  2. A source that seemed to stall was never told that another had replaced it.
  3. Each received message caused a digest to every peer. The digest that would have canceled the transfers waited behind those at the seeds.
- **Fix.** A summary for a small difference is *limited*: a receiver that has many more records answers with its digest. The same message cancels the other sources once one delivers.
  A server passes on no descriptor and sends no further digest for one until its fetch has ended.
  The 1,000 servers take 1.12 copies, and all have the directory after 15 s, against 20. Sixteen real servers, two of them of 0.4.0, got it and joined over 128 kbit/s.
- **Tests.** `DirectoryGossipTest.serversThatStartAtOnceTakeOneCopyFromBusySeeds` and `lateSourceIsToldToStopItsTransfer`.
- **Cost.** One optional byte in `DirectorySummary`. A seed of an earlier release ignores it, and sends its copy as before.
- **Left.** While servers start one after another, each burst of new descriptors makes a seed send its digest to all peers, which answer with summaries. Among 400 servers that start within 10 s, those have the bytes of 1.5 more copies, against 1.1 before.
