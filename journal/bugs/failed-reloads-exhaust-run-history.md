# Failed reloads could exhaust the history of runs

Independent testing of the fixes suspected it from the code. Each reload opens the store, which starts a run, and is repeated every 2 s, for instance while a port is taken. After about six hours, a restore would take the store for unrelated to each backup.

**Cause.** The history dropped its oldest run at 10,000.

**Fix.** It drops the run with the fewest writes, but none that records a loss. That also covers a damaged table and a supervisor's restarts.

**Test.** `FullRunHistoryTest`. It was not run on real servers.

**Cost.** In a full history, the run of an idle server can be dropped before older ones.
