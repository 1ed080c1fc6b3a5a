# A join failed without asking the server that it named

- **Found by** a simulation of 1,000 new servers in eight sites, with three seeds and half a core each.
- **How it showed.** 8 of 990 joins failed with "no server is reachable", although the joiner had the named server's descriptor by then, and had never reached it.
- **Cause.** A join lists its candidates once, after at most 4 s if the directory is not arriving. A busy seed paused for longer, so the list held only the seeds.
- **Fix.** A named server becomes the next candidate when its descriptor arrives. While the directory is arriving, a join that has no other candidate waits for that, up to the same 50 s as at its start.
  All 990 joins then succeed, the last after 25 s, and no peer is throttled.
- **Test.** `DirectoryGossipTest.joinAsksANamedServerWhoseDescriptorArrivesLate`.
- **Cost.** A join that names a server which does not exist can fail later, on a server that is fetching the directory.
