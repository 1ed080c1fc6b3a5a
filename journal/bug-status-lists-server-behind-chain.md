# `/status` lists a server behind a chain as unreachable (open)

**Found by** the tester of the path search. In a chain of four servers, `/status` listed a server as unreachable in some rooms, although it received each message.

**Cause, by reading.** Presence reports cross only eager links. A lazy link can carry a chain's events, but no report.

**Tried.** Nothing. The reports also steer bridges and heal checks, so a change needs new measurements of heals.

**Test.** `HolderCountTest.statusInAChainListsNoUnreachableServer`, expected to fail.
