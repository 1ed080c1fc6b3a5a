# The CPU time of an idle server

## The problem

Ten servers with 120 rooms (`capacity/live.json`) used 2.1 to 2.5% of a core each from 6 to 26 s after the load, and 0.66 to 0.76% from 46 to 66 s, on a busy shared machine. A profile of that minute:

| Cause | Share |
|---|---|
| Wake-ups of the event loop | 24% |
| Recomputing trees | 12% |
| Other work on links | 12% |
| `LoadSampler`, half of it a scan of all rooms | 10% |
| The compiler | 8% |
| `HeapGrowthLimiter` | 6% |

## The changes

A tree was recomputed every 2 s under load, every 1.5 s in a split, and every 30 s while idle. Mostly that only renewed leases: of dials, and of the use of connections.
Both now stand until the room withdraws them, and a tree is [recomputed on a change](../docs/internals/live.md#when-a-tree-is-recomputed).

Giving each of the tree's timeouts its own deadline would remove the remaining polling of an unstable tree. It was not done, because one missed deadline leaves a room without a parent.
One such case showed up anyway: the exchange of a parent pings the candidate and accepts the pong for 1.5 s, so it never completed at longer intervals.

The commit tick and the page cache's expiry are now started by work. The load sampler and the heap check slow down while nothing happens.

An announced tip counted as missing for a period without a look-up, and its room was polled every 250 ms meanwhile. A look-up among the recent events took the room updates of a simulated run of 24 servers from 161,699 to 113,362.

## Result

In one run before that last change, the servers used 1.3 to 1.6% of a core from 6 to 26 s after the load, and 0.31 to 0.44% from 46 to 66 s. The three profiled servers are left out of all these ranges.
The target of 0.3% is not met. What remains is mostly wake-ups (26%), the last announcements after the load (18%) and the compiler (11%).
