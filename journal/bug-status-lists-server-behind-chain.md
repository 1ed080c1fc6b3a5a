# `/status` lists a server behind a chain as unreachable (open)

**Found by** the tester of the path search. In a chain of four servers, `/status` listed a server as unreachable in some rooms, although it received each message.

**Cause, by reading.** Presence reports cross only eager links. A lazy link can carry a chain's events, but no report.

**Tried.** `PresenceMap` took the reports of all connected members. The test run ended at its limit of 100 s on a busy host, without a result. By reading, that is not enough,
because `LinkAdvertiser` sends an empty report on a lazy link. Lazy links also form cycles, in which reports would keep a lost server present. The reports also steer bridges and heal checks, so a change needs new measurements of heals.

**Test.** `HolderCountTest.statusInAChainListsNoUnreachableServer`, expected to fail.
