# Two servers of a site waited for each other, and a file then crossed twice

- **Found by** CI, after other changes had shifted the timing of the simulator.
- **How it showed.** The only server with a link waited for its delegate, which waited for it as its proxy. After 30 s every reader searched for its own path.
- **Cause.** A requester is not asked to fetch, but that was tested only before the first request, and the two requests had crossed.
- **Fix.** A server that a higher-ranked member asks stops waiting for its delegates.
- **Test.** `MediaTransferTest.fileCrossesOnceThroughAnyPairOfServers`.
- **Cost.** None.
