# `/status` listed a server behind a chain as unreachable

**Problem.** In a chain of four servers, `/status` listed a server as unreachable in some rooms, although it received each message. Presence reports crossed only eager links. A lazy link can carry a chain's events, but carried no report.

| Option | Result |
|---|---|
| `PresenceMap` takes the reports of all connected members | The test run ended at its limit of 100 s without a result. By reading, lazy links form cycles, in which reports keep a lost server present. The reports also steer bridges, which a chain needs |
| A holder query for each status | Not built: every poll in a split would flood the side |
| **A distance vector that only the status reads** | Chosen. A bounded distance ends a cycle. Entries are a name hash plus the distance, so earlier releases discard them as unknown members, and no new message or feature is needed |

An entry equals another member's hash with a probability of about 16 in 2³² for each pair. Reports are only hints.

**Tests.** `HolderCountTest.statusInAChainListsNoUnreachableServer` and `statusInARingListsExactlyTheLostServer`, on every server in 16 rooms.
