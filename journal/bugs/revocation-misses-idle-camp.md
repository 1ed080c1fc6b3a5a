# A revocation misses an idle camp

Found by independent testing of heals. Three servers shared a room only with each other. After two minutes they closed their unused connections to the seed, and a key that was then revoked
on the seed still connected to them and joined their room.

**Cause.** Directory records travel only over open connections, and nothing kept the graph of connections connected. Random runs end within minutes, and nearly all their servers share a room.

**Fix.** [Directory links](../../docs/internals/connections.md#directory-links): every server stays connected to two servers that rank above it, so the graph is connected and a record floods it in seconds.
Rarely, and for any unknown name, a server also asks its seeds.

**Rejected.** Polling the seeds often enough, or staying connected to them: a handshake a minute from 400 servers costs a seed 160 kbit/s, and its limit is 8.

**Tried.** The first version also dialed over a WAN during a heal, and `narrowband-12` then missed its bound. Such dials now wait for the end of the heal.

**Tests.** `IdleDirectoryTest`, on random camps whose idle connections have closed: a new server, address, key and revocation reach all, also across a healed split, and idle traffic keeps its limits.

**Cost.** Up to two more connections for each server, with a digest every 27 s on a LAN and every 80 s otherwise. A server may now report a peer as unreachable with which it shares no room.
A peer of d310361 closes a link as idle, so it is dialed again about every two minutes, and by a metered server every 15 minutes.
