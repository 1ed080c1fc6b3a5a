# Files stayed at 504 while the room's messages arrived

**Found by** independent testing of the clients, on three real servers, in five forms:

| Form | Cause |
|---|---|
| Downloads of other files kept a reader waiting for a member that had no path | `PENDING` carried one progress counter for the whole server |
| [A neighbor with a low disk](low-disk-neighbor-stalls-files.md) | A storage error counted as the source's failure, so the neighbor answered `PENDING` for ever |
| [A file opened in an outage](file-waits-for-old-backoff.md) | A member kept the backoff of its former role, up to an hour |
| [An uploader that has left](departed-uploader-needs-direct-link.md) | No presence report names it, so no member was asked to fetch |
| [A bridge without a reader](file-misses-the-only-path.md) | No presence report names a bridge |

**Common cause.** A server asked only the members that it guessed to have a path, and each of those had to store the file.

**Fix.** When those fail or stall, a `PathQuery` spreads over the room's links until it meets a holder, and the servers on the path forward the ranges (`PathSearches`).
Progress belongs to one fetch. A server takes the maximum of its own and its delegate's, because increments would circulate among servers that wait for each other.
Only a number above the member's highest counts: a server with a full disk restarts its fetch, and the changing number looked like progress (seed 90 of the random test).
A storage error ends the peers' demands, gives users 507, and pauses that server's path searches, which would displace those of others. A change of role replaces the backoff.

**Rejected.** Asking every neighbor to fetch: after a heal every member would download a file that one user had opened, and a full disk would still block the path.

**Cost.** The message 68 and the feature `media-paths`. While a requested file is unavailable, each waiting server sends a query over the room's links every 2 minutes, or every 10 s while a user keeps asking,
and members dial an uploader that has left. A forwarded file crosses the path again for a reader that does not wait for a delegate. A download gets 507, not 504, while unfinished transfers fill the cache.

**Tests.** `MediaPathTest`, whose random test combines connected pairs that form a tree, sites, full disks, departures, outages and other downloads. Earlier tests had only two whole sites, one file and no storage errors.
