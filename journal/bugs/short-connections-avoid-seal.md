# A server that closed each connection was not sealed

Left by the fix for [padded messages](padded-messages-avoid-seal.md). A banned user's server closed each connection just after sending a pack. In 700 simulated seconds it delivered 1,400 events, and got no seal.

**Cause.** `EvasionEvidence` counted an arrival only if its origin had an idle connection at the next poll.

**Fix.** `DeliveredEvents` records which events a suspected server delivered itself, and such an arrival is contact. Events that others relay still count only while their origin is connected.

**Tests.** `ShortConnectionSealTest`, and `AutoSealTest.sealsAServerThatIsConnectedOnlyWhileItDelivers`.

**Cost.** The seal takes 10 minutes, and is provisional. One bit for each later event of the room, for each suspected server, until a restart. Full packs stay exempt, because an honest backlog on a flapping link has them.
