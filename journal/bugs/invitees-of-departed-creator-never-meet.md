# Invitees of a departed creator never meet

Found by the record check. A user created a room, invited two people and left. Both joined with 200, and never saw each other's messages.
This file also describes the fix for the other bugs in which a departed server's copy counted as current.

## Cause

A server that had left served joins by the state at its departure, and the joiner took the first "caught up" as final. The join was then offered to the joined servers of
that history, of which there were none. A departed server also confirmed offered events, but passed on only its own.

## Fix

- Only an *admitting server* serves a join: a member, or in an empty room a server whose user left last (`LastServers`). Any other names up to 8 of those that it knows.
- `JoinFetcher` accepts "caught up" only from a source that is an admitting server in the fetched history, which also covers sources of the previous release.
- `ReopeningDelivery` offers a join of an empty room to its last servers, which may read that join's past. The offers follow from the log, so rooms that were already split meet after an upgrade.
- `OwnEventDelivery` offers a departed server's tips, not only its own heads, whenever it stores events.

Rejected: taking the origins of the state's frontier as last servers. A declined invite would then make a server that never joined the only one that admits.
A last server that was kicked concurrently is left out, because last servers may read everything.

## Tests

`DepartedServerTest` has a case for each bug. The random runs missed them because their rooms hardly ever emptied, and because `ConvergenceRule` compares a server only with
those that it takes for members. `RandomDepartureTest` requires equal tips and every confirmed message on all servers that regard themselves as joined. Without the fix 51 of its
80 seeds fail; with it, 1,500 pass. It also showed that a member must be asked again if it is named after its connection broke. `ReadRightsChecker` now refuses a join's history from a server that is not admitting.

## Cost

- A join through a former member needs a reachable member, and takes a further connection for each referral. An empty room cannot be joined while its last servers are down, or after they are gone.
- A server of the previous release ignores referrals. It joins only through a member that the request names, or to which it is connected.
- `StreamStatus` has a new trailing field. Completed offers are stored under longer keys of an existing table, which the previous release ignores.

## Remaining

Histories do not meet if the only server that links them is gone. A departed server of the previous release still serves its copy, and passes nothing on.
