# A file never crossed a chain of seven metered hops

**Found by** an independent review of recent fixes; a regression of [the preference for unmetered paths](metered-server-forwards-oversized-file.md). A departed uploader's file did not cross eight metered servers in 161 s, while a message took 8 s.

**Cause.** Each hop waited 3 s before it queried a metered peer, and the reader's search ends after 20 s.

**Fix.** A metered server forwards a query at once, since its requester has delayed it, and no server delays after the fourth hop. So the delays of a path total at most 6 s.

**Rejected.** Skipping the delay where no unmetered peer is left to ask. An unmetered uploader that has left and is unreachable stays unasked at every hop.

**Cost.** Behind a metered server, or more than 4 hops from the reader, the first reply wins, metered or not.

**Test.** `MediaPathTest.fileCrossesAChainOfMeteredServers`. The random cuts of that class have no metered server and at most 6 servers.
