# `/holders` omitted connected servers

**Found by** independent testing of the path search. In a chain of four servers, all held a message, but the count stayed at 3.

**Cause.** The query followed only tree edges, whereas events also cross bridges and lazy links.

**Fix.** The query also takes bridges, and lazy links to members that no tree edge or bridge reaches. Those links form cycles, so it carries an ID, and a server passes on each ID once.

**Cost.** An optional field of 8 bytes in `HoldersQuery`. Behind a server of the previous release, the query still takes only tree edges.

**Test.** `HolderCountTest.countInAChainIncludesEveryServer`.
