# A server that replaced its report parents showed as unreachable

- **Found by** CI, after [new servers began to take one copy of the directory](new-servers-take-five-directories.md).
- **How it showed.** 128 new simulated servers in two sites. After about 80 s, running servers showed as unreachable for up to 20 s, with 4 of 10 seeds. With one seed, a whole site did.
- **Cause.** A server of the far site replaces the seeds by a parent in its own site. A seed's report, which removes the old link, reached the seed's site at once. The two reports that add the new link had to cross the WAN, which took over 20 s.
  The long delay that follows first reports had ended by then.
- **Fix.** Both ends list a replaced link for another 60 s, while its connection is open. None of those 10 seeds shows a false outage.
- **Test.** `ReportTest.noServerShowsAsUnreachableAfterASimultaneousFirstStart`.
- **Cost.** A change of parent takes one more report. A server that fails right after such a change can show as reachable until the old connection times out, for at most those 60 s.
